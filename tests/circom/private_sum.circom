pragma circom 2.1.0;

include "circomlib/circuits/comparators.circom";

// No public input, and a linear combination of thousands of terms.
template PrivateSum(n) {
    signal input values[n];
    var sum = 0;
    for (var i = 0; i < n; i++) {
        sum += (i + 1) * values[i];
    }
    signal isSmall <== LessThan(64)([sum, 2 ** 40]);
    isSmall === 1;
}

component main = PrivateSum(3000);
