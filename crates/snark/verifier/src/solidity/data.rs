//! A key as the code of contracts of its own, for `contracts/KeyAsData.sol` to read.

use sha3::{Digest, Keccak256};

use super::cost::{ContractForm, KEY_PART_BYTES};
use super::literal;

/// The opcode that a part starts with.
const STOP: u8 = 0;

/// The contracts `KeyPart0`, `KeyPart1` and so on, and the members of `Verifier` that find them.
pub(super) fn parts_and_members(key: &[u8], form: ContractForm) -> (String, String) {
    let [mut parts, mut fields, mut steps, mut reads] = [const { String::new() }; 4];
    let mut parameter = String::new();
    for (index, part) in key.chunks(KEY_PART_BYTES).enumerate() {
        let code = [&[STOP], part].concat();
        parts.push_str(&format!(
            r#"
/// Part {index} of the key, as code that is never run.
contract KeyPart{index} {{
    constructor() {{
        bytes memory code ={};
        assembly ("memory-safe") {{
            return(add(code, 32), mload(code))
        }}
    }}
}}
"#,
            literal(&code)
        ));
        fields.push_str(&format!("    address private immutable part{index};\n"));
        reads.push_str(&format!("        extend(key, part{index});\n"));
        steps.push_str(&if let ContractForm::Split { parts } = form {
            parameter = format!("address[{parts}] memory parts");
            let hash = hex::encode(Keccak256::digest(&code));
            format!(
                "        part{index} = parts[{index}];
        if (part{index}.codehash != 0x{hash}) revert WrongKeyPart({index});\n"
            )
        } else {
            format!("        part{index} = address(new KeyPart{index}());\n")
        });
    }
    let members = format!(
        "{fields}
    constructor({parameter}) {{
{steps}    }}

    function verifyingKey() public view override returns (bytes memory key) {{
        key = new bytes(0);
{reads}    }}
"
    );
    (parts, members)
}
