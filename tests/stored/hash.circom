pragma circom 2.1.0;

// Rounds of x^5, so that the quintic layout has something to keep.
template Hash(rounds) {
    signal input x;
    signal output y;
    signal state[rounds + 1], square[rounds], fourth[rounds];
    state[0] <== x;
    for (var i = 0; i < rounds; i++) {
        square[i] <== (state[i] + i) * (state[i] + i);
        fourth[i] <== square[i] * square[i];
        state[i + 1] <== fourth[i] * (state[i] + i);
    }
    y <== state[rounds];
}

component main = Hash(20);
