pragma circom 2.1.0;

include "circomlib/circuits/comparators.circom";

// Public inputs that no constraint mentions, declared in another order than they are listed.
template UnusedInputs() {
    signal input recipient, secret, fee, nonce;
    signal output isZero <== IsZero()(secret);
}

component main { public [nonce, recipient, fee] } = UnusedInputs();
