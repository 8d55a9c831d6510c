//! The section of a system's file that is CBOR: its field, its counts, and what its instructions mean.

use std::ops::RangeInclusive;

use ciborium::tag::Captured;
use serde::{Deserialize, de::IgnoredAny};
use shardproof_circuit::{Result, ensure, malformed};

/// The minor versions of gnark 0 whose files are read.
pub const VERSIONS: RangeInclusive<u64> = 11..=16;

const BN254: &str = "30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001";
/// How the moduli of gnark's other fields begin.
const OTHER_FIELDS: [(&str, &str); 9] = [
    ("73eda753299d7d48", "BLS12-381"),
    ("12ab655e9a2ca556", "BLS12-377"),
    ("1ae3a4617c510eac", "BW6-761"),
    ("4c23a02b586d650d", "BW6-633"),
    ("196deac24a9da12b", "BLS24-315"),
    ("443f917ea68dafc2", "BLS24-317"),
    ("30644e72e131a029b85045b68181585d9781", "Grumpkin"),
    ("78000001", "BabyBear"),
    ("7f000001", "KoalaBear"),
];

/// gnark numbers its types from here, in an [order](Order) that has changed.
pub const FIRST_TAG: u64 = 5_309_735;
const FIRST_GKR_TAG: u64 = 1 << 32;

pub const TABLES_OF_VARIABLES: &str = "tables of variables are not supported, and \
     `logderivlookup` makes one even of constants: use `selector.Mux`";
const GKR: &str = "GKR is not supported: write that part of the circuit without it";
const SPARSE: &str = "it is Plonk's sparse system: compile the circuit with `r1cs.NewBuilder`";

/// A field that a later version adds might hold a constraint, so none is skipped unseen.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Written {
    scalar_field: String,
    r#type: u64,
    blueprints: Vec<Captured<IgnoredAny>>,
    nb_constraints: u32,
    nb_internal_variables: u32,
    public: Option<Vec<IgnoredAny>>,
    secret: Option<Vec<IgnoredAny>>,
    commitment_info: Captured<Option<Vec<Commitment>>>,
    gkr_info: Option<GkrInfo>,
    #[serde(rename = "GnarkVersion")]
    _version: IgnoredAny,
    #[serde(rename = "Logs")]
    _logs: Option<IgnoredAny>,
    #[serde(rename = "DebugInfo")]
    _debug_info: Option<IgnoredAny>,
    #[serde(rename = "SymbolTable")]
    _symbols: Option<IgnoredAny>,
    #[serde(rename = "MDebug")]
    _debug_numbers: Option<IgnoredAny>,
    #[serde(rename = "MHintsDependencies")]
    _hint_names: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Commitment {
    commitment_index: u32,
    private_committed: Option<Vec<u32>>,
    public_and_commitment_committed: Option<Vec<u32>>,
    #[serde(rename = "NbPublicCommitted")]
    _public: Option<IgnoredAny>,
    /// Plonk's, like the next. Its system is refused for its type.
    #[serde(rename = "Committed")]
    _committed: Option<IgnoredAny>,
    #[serde(rename = "Width")]
    _width: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct GkrInfo {
    circuit: Option<IgnoredAny>,
}

/// What an instruction is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blueprint {
    Constraint,
    /// Like the next, it tells the solver how to find some wires, and requires nothing.
    Hint,
    Inverses,
}

pub struct Body {
    pub blueprints: Vec<Blueprint>,
    pub constraints: u32,
    /// The constant included.
    pub wires: u32,
    pub public: u32,
    /// Its wire. All inputs and all committed wires are below it.
    pub challenge: Option<u32>,
}

impl Body {
    pub fn read(mut bytes: &[u8], minor: u64) -> Result<Self> {
        let written: Written = ciborium::from_reader(&mut bytes).map_err(|error| {
            malformed!("its description is not that of gnark 0.{minor}: {error}")
        })?;
        ensure!(bytes.is_empty(), "there are bytes after its description");
        let other = OTHER_FIELDS.iter().find(|it| written.scalar_field.starts_with(it.0));
        ensure!(
            written.scalar_field == BN254,
            "it is for {}: compile the circuit with `ecc.BN254.ScalarField()`",
            other.map_or("another field than BN254's", |it| it.1)
        );
        ensure!(written.r#type != 2, "{SPARSE}");
        ensure!(written.r#type == 1, "it is a system of the unknown type {}", written.r#type);
        ensure!(written.gkr_info.is_none_or(|it| it.circuit.is_none()), "{GKR}");
        let Captured(tag, commitments) = written.commitment_info;
        let order = match tag.map(|tag| tag.wrapping_sub(FIRST_TAG)) {
            Some(7) => Order::Old,
            Some(2) => Order::New,
            _ => return Err(malformed!("its commitments are of an unknown kind")),
        };
        let blueprints = written.blueprints.iter().map(|it| blueprint(it.0, order));
        let blueprints = blueprints.collect::<Result<_>>()?;

        let [public, secret] =
            [written.public, written.secret].map(|it| it.map_or(0, |it| it.len()));
        ensure!(public > 0, "it lacks the constant wire");
        let wires = u32::try_from(public + secret + written.nb_internal_variables as usize);
        let wires = wires.map_err(|_| malformed!("it has too many wires"))?;

        let challenge = match &commitments.unwrap_or_default()[..] {
            [] => None,
            [only] => Some(only.challenge((public + secret) as u32, wires)?),
            several => {
                return Err(malformed!(
                    "it has {} commitments, and a second commitment is not supported: share one, \
                     through `multicommit.WithCommitment`",
                    several.len()
                ));
            }
        };
        let (constraints, public) = (written.nb_constraints, public as u32 - 1);
        Ok(Self { blueprints, constraints, wires, public, challenge })
    }
}

impl Commitment {
    fn challenge(&self, inputs: u32, wires: u32) -> Result<u32> {
        let challenge = self.commitment_index;
        ensure!((inputs..wires).contains(&challenge), "its challenge is not an internal wire");
        let committed = [&self.private_committed, &self.public_and_commitment_committed];
        ensure!(
            committed.into_iter().flatten().flatten().all(|&wire| wire < challenge),
            "it commits to a wire that is no older than its challenge"
        );
        Ok(challenge)
    }
}

/// It changed with 0.13, whose files say that they are from 0.12. The commitments' tag tells which it is.
#[derive(Clone, Copy)]
enum Order {
    Old,
    New,
}

fn blueprint(tag: Option<u64>, order: Order) -> Result<Blueprint> {
    let tag = tag.ok_or_else(|| malformed!("it has a kind of instruction with no tag"))?;
    let refusal = match (tag.wrapping_sub(FIRST_TAG), order) {
        (0, _) => return Ok(Blueprint::Hint),
        (1, _) => return Ok(Blueprint::Constraint),
        (14 | 15, Order::New) => return Ok(Blueprint::Inverses),
        (2..=5, Order::Old) | (4..=7 | 9..=12, Order::New) => SPARSE,
        (6, Order::Old) | (8 | 13, Order::New) => TABLES_OF_VARIABLES,
        _ if tag >= FIRST_GKR_TAG => GKR,
        _ => &format!("it has a kind of instruction with the unknown tag {tag}"),
    };
    Err(malformed!("{refusal}"))
}
