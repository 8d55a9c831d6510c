pragma circom 2.1.0;

include "circomlib/circuits/babyjub.circom";
include "circomlib/circuits/eddsaposeidon.circom";

// A key made from a secret, and an EdDSA check that is switched off: curve arithmetic and divisions.
template Signature() {
    signal input secret, message;
    signal output x, y;
    (x, y) <== BabyPbk()(secret);
    EdDSAPoseidonVerifier()(0, x, y, secret, x, y, message);
}

component main { public [message] } = Signature();
