//! It takes requests, and does not compute them, or not at once.

use super::{Attack, Intent, Question};

pub struct Quitter(pub Intent);

impl Attack for Quitter {
    fn assigned(&mut self, _: &Question) -> Option<Intent> {
        Some(self.0)
    }
}
