// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.25;

import "./Openings.sol";
/// PST's opening: e(C − v·G + Σ r_i·Q_i, H) = Π e(Q_i, T_i).
abstract contract Pst is Openings {
    function openingBytes(uint256 n) internal pure override returns (uint256) {
        return n * POINT_BYTES;
    }

    function secrets(uint256 n) internal pure override returns (uint256) {
        return n;
    }

    function addOpening(Equation memory equation, bytes memory, Claim memory claimed, uint256 by)
        internal
        view
        override
        returns (bool)
    {
        if (!arePoints(claimed.opening)) return false;
        unchecked {
            equation.generator = addmod(equation.generator, mulmod(P - claimed.value, by, P), P);
            for (uint256 i = 0; i < claimed.point.length; i++) {
                addMultiple(equation.left, claimed.opening, i * POINT_BYTES, mulmod(claimed.point[i], by, P));
                addMultiple(right(equation, i), claimed.opening, i * POINT_BYTES, by);
            }
        }
        return true;
    }
}
