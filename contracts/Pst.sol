// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// PST's opening: e(C − v·G + Σ r_i·Q_i, H) = Π e(Q_i, T_i).
abstract contract Pst is Openings {
    function addOpening(Equation memory equation, Claim memory claimed, uint256 by) internal view override returns (bool) {
        unchecked {
            if (!arePoints(claimed.opening, claimed.opening + OPENING_BYTES)) return false;
            equation.generator = addmod(equation.generator, mulmod(claimed.value, P - by, P), P);
            for (uint256 i = 0; i < claimed.point.length; i++) {
                uint256 quotient = claimed.opening + i * POINT_BYTES;
                addMultiple(equation.left, quotient, mulmod(claimed.point[i], by, P));
                addMultiple(equation.left + (i + 1) * PAIR_BYTES, quotient, by);
            }
        }
        return true;
    }
}
