pragma circom 2.1.0;

include "circomlib/circuits/babyjub.circom";
include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/escalarmulany.circom";

// total is the sum of n multiples of points of Baby Jubjub, as in a tally of ElGamal ciphertexts.
template SumOfMultiples(n) {
    signal input total[2], points[n][2], scalars[n];

    signal multiples[n][2], sums[n + 1][2];
    sums[0] <== [0, 1];
    for (var i = 0; i < n; i++) {
        BabyCheck()(points[i][0], points[i][1]);
        multiples[i] <== EscalarMulAny(251)(Num2Bits(251)(scalars[i]), points[i]);
        (sums[i + 1][0], sums[i + 1][1]) <==
            BabyAdd()(sums[i][0], sums[i][1], multiples[i][0], multiples[i][1]);
    }
    total === sums[n];
}
