//! Which programs may talk to each other. There are two numbers, so that a change to what workers
//! compute does not make every tenant upgrade.

/// Raise it with any change to a request, an answer, a shard, a slice or a session's messages,
/// but for a new order that no proof needs: a worker that does not know it only joins again.
/// Nobody signs this number. So if any answer changes, raise the request's tag too, or a worker that
/// computed the older function would be convicted for it.
pub const WORKER_PROTOCOL: Protocol = Protocol { name: "worker protocol", version: 6 };
/// Raise it when an older `shardproof` would misread an answer, or would slice wrongly.
pub const API_PROTOCOL: Protocol = Protocol { name: "API", version: 4 };

/// Carries a version, in HTTP and in gRPC.
pub const VERSION_HEADER: &str = "shardproof-version";
/// What was spoken before versions were sent.
const UNNUMBERED: u32 = 1;

/// Something that two programs must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    name: &'static str,
    /// The one that this build speaks.
    pub version: u32,
}

/// The other side speaks another version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Incompatible(String);

impl Protocol {
    /// For the service, given the header of `caller`, such as "this worker".
    pub fn check_caller(self, caller: &str, header: Option<&[u8]>) -> Result<(), Incompatible> {
        self.check(caller, header, "the service")
    }

    /// For `caller`, given what the service sent.
    pub fn check_service(self, caller: &str, header: Option<&[u8]>) -> Result<(), Incompatible> {
        self.check("the service", header, caller)
    }

    fn check(self, they: &str, header: Option<&[u8]>, we: &str) -> Result<(), Incompatible> {
        let Self { name, version: ours } = self;
        let parse = |text| str::from_utf8(text).ok()?.parse().ok();
        let Some(theirs) = header.map_or(Some(UNNUMBERED), parse) else {
            return Err(Incompatible(format!("{VERSION_HEADER} is not a number; send {ours}")));
        };
        if theirs == ours {
            return Ok(());
        }
        let older = if theirs < ours { they } else { we };
        Err(Incompatible(format!(
            "incompatible versions: {they} speaks version {theirs} of the {name}, and {we} \
             version {ours}; upgrade {older}"
        )))
    }
}
