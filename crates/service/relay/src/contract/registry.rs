//! `contracts/Registry.sol`, which records statements in any order, and counts nothing.
//!
//! The relay counts for it: the next batch is the first in the queue whose statement is not recorded.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::{SolCall, SolEvent, sol};
use anyhow::{Context, Result, bail, ensure};
use shardproof_client::Client;
use shardproof_digest::Digest;
use tokio::sync::Mutex;

use super::{Contract, State, reverts_with};
use crate::Verifiers;
use crate::chain::{Block, Chain, Post};
use crate::queue::{Batch, Queue};

sol! {
    function verifyingKey() view returns (bytes);
    function countProved(address[] verifiers, bytes32[] statements) view returns (uint64);
    function register(address verifier, bytes[] proofs, uint256[][] publicInputs);
    function registerChain(address verifier, bytes proof, uint256 width, uint256[] packed);
    event Proved(address indexed verifier, bytes32 indexed statement);
    error InvalidProof();
}

/// Each takes 3,000 gas to look up, and a node limits the gas of a read.
const STATEMENTS_A_READ: usize = 1024;

pub(crate) struct Registry<'a> {
    chain: &'a Chain<'a>,
    client: &'a Client,
    verifiers: &'a Verifiers,
    /// What was found for each circuit so far.
    known: Mutex<BTreeMap<Digest, Found>>,
}

/// A circuit's verifier, or why none of these is.
type Found = Result<Address, (String, BTreeSet<Address>)>;

impl Verifiers {
    /// All that are named now.
    pub(crate) fn read(&self) -> Result<BTreeSet<Address>> {
        let mut all = BTreeSet::from_iter(self.addresses.iter().copied());
        let Some(file) = &self.file else { return Ok(all) };
        let (text, name) = (std::fs::read_to_string(file), file.display());
        let text = text.with_context(|| format!("cannot read {name}"))?;
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let word = line.split('#').next().unwrap_or_default().trim();
            if !word.is_empty() {
                let address = word.parse::<Address>().ok();
                all.insert(
                    address.with_context(|| format!("line {number} of {name} is no address"))?,
                );
            }
        }
        Ok(all)
    }
}

impl<'a> Registry<'a> {
    pub(crate) fn new(chain: &'a Chain<'a>, client: &'a Client, verifiers: &'a Verifiers) -> Self {
        Self { chain, client, verifiers, known: Mutex::default() }
    }

    /// The one that has the circuit's key.
    async fn verifier(&self, circuit: Digest) -> Result<Result<Address, String>> {
        let mut known = self.known.lock().await;
        if let Some(&Ok(verifier)) = known.get(&circuit) {
            return Ok(Ok(verifier));
        }
        let named = self.verifiers.read()?;
        if let Some(Err((reason, tried))) = known.get(&circuit)
            && *tried == named
        {
            return Ok(Err(reason.clone()));
        }
        let key = self.client.verifying_key(circuit).await?.to_bytes();
        let (latest, mut found) = (self.chain.block(Default::default()).await?, Vec::new());
        for &verifier in &named {
            let own = self.chain.read_from(verifier, latest, verifyingKeyCall {}).await?;
            let own =
                own.with_context(|| format!("no contract is at {verifier}; check --verifier"))?;
            found.extend((own == key).then_some(verifier));
        }
        let verifier = match found[..] {
            [verifier] => Ok(verifier),
            [] => Err(format!("no --verifier has the key of its circuit, {circuit}")),
            _ => Err(format!("{found:?} all have its key, so name only one of them as --verifier")),
        };
        known.insert(circuit, verifier.clone().map_err(|reason| (reason, named)));
        Ok(verifier)
    }

    /// How many of these are recorded, before the first that is not. `None` if no contract is there.
    async fn count(&self, block: Block, batches: &[&Batch]) -> Result<Option<usize>> {
        let mut call = countProvedCall { verifiers: Vec::new(), statements: Vec::new() };
        for batch in batches {
            let Ok(verifier) = self.verifier(batch.circuit).await? else { break };
            call.verifiers.push(verifier);
            call.statements.push(batch.statement);
        }
        let asked = call.statements.len() as u64;
        let count = self.chain.read(block, call).await?;
        ensure!(
            count <= Some(asked),
            "the contract does not answer as a registry; check --registry"
        );
        Ok(count.map(|count| count as usize))
    }
}

impl Contract for Registry<'_> {
    const OPTION: &'static str = "--registry";
    const COUNTS_BATCHES: bool = false;

    fn queue(start: u64) -> Queue {
        Queue::without_roots(start)
    }

    async fn check(&self, State { block, .. }: State) -> Result<()> {
        // A node that is catching up may have yet to reach a verifier.
        let may_be_there = |key: Option<_>| key.is_some() || !block.is_recent();
        for verifier in self.verifiers.read()? {
            let key = self.chain.read_from(verifier, block, verifyingKeyCall {}).await;
            ensure!(
                key.map_or_else(|error| !Chain::is_unknown_call(&error), may_be_there),
                "no verifier is at {verifier}; check --verifier"
            );
        }
        Ok(())
    }

    async fn state(&self, block: Block, queue: &Queue) -> Result<State> {
        let mut next_batch = queue.start();
        loop {
            let batches = Vec::from_iter(queue.since(next_batch).take(STATEMENTS_A_READ));
            let count = self.count(block, &batches).await?;
            next_batch += count.unwrap_or(0) as u64;
            if count != Some(STATEMENTS_A_READ) {
                return Ok(State { block, is_deployed: count.is_some(), next_batch, root: None });
            }
        }
    }

    async fn first(&self, _: State) -> Result<u64> {
        Ok(0)
    }

    async fn statement(&self, _: State, _: u64, queued: B256) -> Result<B256> {
        Ok(queued)
    }

    fn announces(topics: &[B256], _: u64, statement: B256) -> bool {
        matches!(topics, [event, _, it] if *event == Proved::SIGNATURE_HASH && *it == statement)
    }

    async fn rehearse(
        &self,
        state: State,
        _: Option<&Batch>,
        batches: &[&Batch],
    ) -> Result<Result<Post, String>> {
        let verifier = match self.verifier(batches[0].circuit).await? {
            Ok(verifier) => verifier,
            Err(reason) => match &self.verifiers.file {
                Some(file) => {
                    bail!("the next proof waits for a change of {}: {reason}", file.display())
                }
                None => return Ok(Err(reason)),
            },
        };
        let post = self.chain.estimate(state.block, encode(verifier, batches)).await;
        if reverts_with::<InvalidProof>(&post) {
            return Ok(Err(format!(
                "the verifier {verifier} reports its key, but rejects its proof"
            )));
        }
        post.map(Ok)
    }
}

fn encode(verifier: Address, batches: &[&Batch]) -> Vec<u8> {
    if let [batch] = batches
        && batch.inputs.len() > batch.width
        && batch.roots().is_ok()
    {
        let rests = batch.inputs.chunks_exact(batch.width).flat_map(|step| &step[1..]);
        let packed = batch.inputs[..1].iter().chain(rests).copied().collect();
        let (proof, width) = (batch.proof.clone(), U256::from(batch.width));
        return registerChainCall { verifier, proof, width, packed }.abi_encode();
    }
    let (proofs, inputs) = batches.iter().map(|it| (it.proof.clone(), it.inputs.clone())).unzip();
    registerCall { verifier, proofs, publicInputs: inputs }.abi_encode()
}
