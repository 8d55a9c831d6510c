// The ledger of first.circom, with a public fee.
pragma circom 2.1.0;

template Ledger() {
    signal input oldRoot;
    signal input newRoot;
    signal input data;
    signal input fee;
    signal roots[101];
    roots[0] <== oldRoot;
    for (var i = 0; i < 100; i++) {
        roots[i + 1] <== roots[i] * roots[i] + data + fee;
    }
    newRoot === roots[100];
}

component main { public [oldRoot, newRoot, fee] } = Ledger();
