//! Real calculators, from the circom of package.json.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use shardproof_calculator::Tape;
use shardproof_digest::Digest;

/// Writes `NAME.r1cs` and `NAME.wasm` into the folder, and returns the second's content.
pub fn compile(folder: &Path, name: &str, source: &str) -> Vec<u8> {
    fs::write(folder.join(format!("{name}.circom")), format!("pragma circom 2.1.0;\n{source}"))
        .unwrap();
    let tool =
        |above: &Path| Some(above.join("node_modules/.bin/circom2")).filter(|it| it.exists());
    let tool = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().find_map(tool);
    let mut command = Command::new(tool.expect("scripts/install/npm installs circom"));
    command.arg(format!("{name}.circom")).args(["--r1cs", "--wasm"]).current_dir(folder);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{source}\n{}", String::from_utf8_lossy(&output.stderr));
    let wasm = folder.join(format!("{name}.wasm"));
    fs::rename(folder.join(format!("{name}_js/{name}.wasm")), &wasm).unwrap();
    fs::read(wasm).unwrap()
}

/// Its output is `x^(2^200)` and the `error`. It fails for 13.
pub fn squares(error: u32) -> String {
    format!(
        r#"template Squares() {{
            signal input x; signal output y; signal all[201];
            log("the square of", x, "is", x * x);
            assert(x != 13);
            all[0] <== x;
            for (var i = 0; i < 199; i++) {{ all[i + 1] <== all[i] * all[i]; }}
            all[200] <-- all[199] * all[199] + {error};
            y <== all[200];
            component check = Check(); check.root <== all[199]; check.square <== all[200];
        }}
        template Check() {{ signal input root, square; square === root * root + {error}; }}
        component main = Squares();"#
    )
}

/// The file of a module's tape, once a trace that has begun has ended.
pub fn traced(cache: &Path, wasm: &[u8]) -> PathBuf {
    let path = cache.join(format!("compiled/{}.tape", Digest::of(wasm)));
    File::open(&path).unwrap().lock().unwrap();
    path
}

/// Gives a module the tape of another, as a fault in the tracer might. Both must have been traced.
pub fn swap_tape(cache: &Path, wasm: &[u8], other: &[u8]) {
    let mut file = fs::read(traced(cache, other)).unwrap();
    file.truncate(file.len() - 32);
    let pair = |a: Digest, b: Digest| Digest::of(&[a.0, b.0].concat());
    file.extend(pair(pair(Digest::of(wasm), Tape::version()), Digest::of(&file)).0);
    fs::write(traced(cache, wasm), file).unwrap();
}
