pragma circom 2.1.0;

include "circomlib/circuits/bitify.circom";

template CheckLimbs(bits, k) {
    signal input limbs[k];
    for (var i = 0; i < k; i++) {
        _ <== Num2Bits(bits)(limbs[i]);
    }
}

// The product of two polynomials, checked at 2k - 1 points.
template Convolution(k) {
    signal input a[k], b[k];
    signal output out[2 * k - 1];

    var product[2 * k - 1];
    for (var i = 0; i < k; i++) {
        for (var j = 0; j < k; j++) {
            product[i + j] += a[i] * b[j];
        }
    }
    out <-- product;
    for (var x = 0; x < 2 * k - 1; x++) {
        var atA = 0, atB = 0, atOut = 0;
        for (var i = k - 1; i >= 0; i--) {
            atA = atA * x + a[i];
            atB = atB * x + b[i];
        }
        for (var i = 2 * k - 2; i >= 0; i--) {
            atOut = atOut * x + out[i];
        }
        atA * atB === atOut;
    }
}

// a * b = quotient * modulus + remainder, in at most 64 limbs. The caller checks a, b and modulus.
template MulMod(bits, k) {
    signal input a[k], b[k], modulus[k], quotient[k], remainder[k];

    CheckLimbs(bits, k)(quotient);
    CheckLimbs(bits, k)(remainder);
    signal left[2 * k - 1] <== Convolution(k)(a, b);
    signal right[2 * k - 1] <== Convolution(k)(quotient, modulus);

    signal carries[2 * k];
    carries[0] <== 0;
    for (var i = 0; i < 2 * k - 1; i++) {
        var column = carries[i] + left[i] - right[i];
        if (i < k) {
            column -= remainder[i];
        }
        carries[i + 1] <== column / 2 ** bits;
        _ <== Num2Bits(bits + 8)(carries[i + 1] + 2 ** (bits + 7));
    }
    carries[2 * k - 1] === 0;
}

// n modular squarings of 2,048 bits, of which an RSA signature's check has 16. Of the result, the
// two lowest limbs are public.
template Squarings(n) {
    var bits = 64, k = 32;
    signal input result[2], modulus[k], powers[n + 1][k], quotients[n][k];

    CheckLimbs(bits, k)(modulus);
    CheckLimbs(bits, k)(powers[0]);
    for (var i = 0; i < n; i++) {
        MulMod(bits, k)(powers[i], powers[i], modulus, quotients[i], powers[i + 1]);
    }
    result === [powers[n][0], powers[n][1]];
}
