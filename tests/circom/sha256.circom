pragma circom 2.1.0;

include "circomlib/circuits/sha256/sha256.circom";

// One block, with each of the 256 bits of its hash public.
component main = Sha256(24);
