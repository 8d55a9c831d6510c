mod ledger;

use ledger::{SIZE, Transfer};

/// The public inputs are the old root and the new one, as the example rollup's contract takes them.
fn main(old_root: pub Field, transfers: [Transfer; SIZE]) -> pub Field {
    transfers.fold(old_root, |root, transfer: Transfer| transfer.apply(root))
}
