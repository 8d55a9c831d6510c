//! ark-groth16 on a circom circuit, for `scripts/against-groth16`.
//!
//! `groth16-peer CIRCUIT.r1cs` makes keys and prints the number of constraints. Then, for each path
//! of a .wtns file on standard input, it proves on one thread, verifies, and prints the CPU seconds
//! of the proving alone: keys, matrices and the witness are already in memory.

use std::{env, fs::File, io, io::BufReader};

use anyhow::{Context, Result, ensure};
use ark_bn254::{Bn254, Fr};
use ark_ff::{PrimeField, UniformRand};
use ark_groth16::{Groth16, prepare_verifying_key};
use ark_relations::gr1cs::{
    self, ConstraintSynthesizer, ConstraintSystemRef, LinearCombination, Matrix, SynthesisError,
    Variable,
};
use r1cs_file::R1csFile;
use rustix::time::{ClockId, clock_gettime};
use wtns_file::WtnsFile;

struct R1cs {
    wires: usize,
    /// The constant 1 included.
    public: usize,
    matrices: [Matrix<Fr>; 3],
}

impl R1cs {
    fn read(path: &str) -> Result<Self> {
        let R1csFile::<32> { header, constraints, .. } = R1csFile::read(open(path)?)?;
        let mut matrices = [const { Vec::new() }; 3];
        for constraint in constraints.0 {
            for (matrix, side) in
                matrices.iter_mut().zip([constraint.0, constraint.1, constraint.2])
            {
                matrix.push(side.iter().map(|(k, wire)| (scalar(k), *wire as usize)).collect());
            }
        }
        let public = 1 + header.n_pub_out + header.n_pub_in;
        Ok(Self { wires: header.n_wires as usize, public: public as usize, matrices })
    }
}

/// For making keys, which asks for no value.
impl ConstraintSynthesizer<Fr> for &R1cs {
    fn generate_constraints(self, system: ConstraintSystemRef<Fr>) -> gr1cs::Result<()> {
        let (mut variables, unknown) =
            (vec![Variable::One], || Err(SynthesisError::AssignmentMissing));
        for wire in 1..self.wires {
            variables.push(match wire < self.public {
                true => system.new_input_variable(unknown)?,
                false => system.new_witness_variable(unknown)?,
            });
        }
        for row in 0..self.matrices[0].len() {
            let side = |matrix: usize| {
                let terms = self.matrices[matrix][row].iter();
                LinearCombination(terms.map(|&(k, wire)| (k, variables[wire])).collect())
            };
            system.enforce_r1cs_constraint(|| side(0), || side(1), || side(2))?;
        }
        Ok(())
    }
}

fn open(path: &str) -> Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot read {path}"))?))
}

fn scalar(bytes: &[u8; 32]) -> Fr {
    Fr::from_le_bytes_mod_order(bytes)
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<()> {
    let r1cs = R1cs::read(&env::args().nth(1).context("usage: groth16-peer CIRCUIT.r1cs")?)?;
    let (constraints, rng) = (r1cs.matrices[0].len(), &mut ark_std::test_rng());
    let key = Groth16::<Bn254>::generate_random_parameters_with_reduction(&r1cs, rng)?;
    let verifying = prepare_verifying_key(&key.vk);
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    println!("{constraints}");

    for path in io::stdin().lines() {
        let file = WtnsFile::<32>::read(open(&path?)?)?;
        let values: Vec<_> = file.witness.0.iter().map(|value| scalar(value)).collect();
        let (r, s, start) = (Fr::rand(rng), Fr::rand(rng), cpu_seconds());
        let proof = one_thread.install(|| {
            Groth16::<Bn254>::create_proof_with_reduction_and_matrices(
                &key,
                r,
                s,
                &r1cs.matrices,
                r1cs.public,
                constraints,
                &values,
            )
        })?;
        let spent = cpu_seconds() - start;
        let public = &values[1..r1cs.public];
        ensure!(
            Groth16::<Bn254>::verify_proof(&verifying, &proof, public)?,
            "the proof is invalid"
        );
        println!("{spent}");
    }
    Ok(())
}
