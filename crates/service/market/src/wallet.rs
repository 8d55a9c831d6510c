//! Sending one transaction at a time to the contract, until it is mined.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, TxHash, U256, keccak256};
use alloy_provider::Provider;
use alloy_rpc_types_eth::{BlockId, TransactionRequest};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use shardproof_relay::{Address as Account, Fees, Signer};
use shardproof_system::files::{self, PUBLIC};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Contract, contract::Block};

const POLL: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_secs(40);
/// Others may change a slot before the call is mined, and make it dearer. Unused gas costs nothing.
const SPARE_GAS: u64 = 50_000;

/// An account that calls the contract.
pub struct Wallet {
    signer: Signer,
    max_fee: u128,
    /// Where it notes its waiting transactions, if the account has others too.
    notes: Option<PathBuf>,
    /// The last offer. Holding it is the turn to send.
    offer: Mutex<Offer>,
}

/// What was sent under one nonce.
#[derive(Default, Serialize, Deserialize)]
struct Offer {
    nonce: u64,
    fees: Option<Fees>,
    /// Each transaction with the call in hand, since any of them may be the one that is mined.
    sent: Vec<TxHash>,
}

struct Call<'a> {
    to: &'a Contract,
    input: Bytes,
    value: U256,
    /// The file of its [`Offer`].
    note: Option<PathBuf>,
}

impl Offer {
    /// Whether the node has one of its transactions.
    async fn is_known(&self, to: &Contract) -> Result<bool> {
        for &hash in self.sent.iter().rev() {
            if to.node.get_transaction_by_hash(hash).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn save(&self, file: &Path) -> Result<()> {
        file.parent().map_or(Ok(()), fs::create_dir_all)?;
        Ok(files::write(file, serde_json::to_vec(self)?, PUBLIC)?)
    }

    /// For when its nonce is spent.
    async fn outcome(&self, to: &Contract) -> Result<TxHash> {
        // A node may count a transaction a moment before it has the receipt.
        for _ in 0..20 {
            for &hash in &self.sent {
                if let Some(receipt) = to.node.get_transaction_receipt(hash).await? {
                    ensure!(receipt.status(), "{hash} was mined, and failed");
                    return Ok(hash);
                }
            }
            sleep(POLL).await;
        }
        bail!("another transaction of the account was mined in its place")
    }
}

impl Wallet {
    /// For an account that nothing else uses. It outbids whatever an earlier life left waiting.
    /// `max_fee` is in wei for a unit of gas.
    pub fn dedicated(signer: Signer, max_fee: u128) -> Self {
        Self { signer, max_fee, notes: None, offer: Mutex::default() }
    }

    /// For a person's account, whose other transactions must not be replaced. It outbids only a like
    /// call that an earlier life left waiting, which it knows by a file in the folder `notes`.
    pub fn shared(signer: Signer, max_fee: u128, notes: PathBuf) -> Self {
        Self { notes: Some(notes), ..Self::dedicated(signer, max_fee) }
    }

    /// Its address.
    pub fn account(&self) -> Account {
        self.signer.address()
    }

    /// Returns once the call is in a block. One that the contract would refuse is not sent.
    pub async fn send<C: SolCall>(&self, to: &Contract, call: C, value: U256) -> Result<TxHash> {
        self.send_after(None, to, (call, &[]), value).await
    }

    /// The same with a `postscript`, which the contract ignores. A call that was worked out from a
    /// `block` takes that block's nonce, so it is void if the account has sent anything since.
    pub(crate) async fn send_after<C: SolCall>(
        &self,
        block: Option<Block>,
        to: &Contract,
        (call, postscript): (C, &[u8]),
        value: U256,
    ) -> Result<TxHash> {
        let name = C::SIGNATURE.split('(').next().unwrap_or_default();
        let input = [&call.abi_encode(), postscript].concat();
        // An owner's call begins with its worker.
        let subject = [&to.address[..], &self.account()[..], &input[..input.len().min(36)]];
        let file = format!("waiting-{name}-{}", hex::encode(&keccak256(subject.concat())[..8]));
        let note = self.notes.as_ref().map(|notes| notes.join(file));
        let sent = self.get_mined(block, &Call { to, input: input.into(), value, note }).await;
        sent.map_err(|error| to.describe(error)).with_context(|| format!("cannot call `{name}`"))
    }

    async fn get_mined(&self, block: Option<Block>, call: &Call<'_>) -> Result<TxHash> {
        let (to, account, mut offer) = (call.to, self.account(), self.offer.lock().await);
        let nonce = self.count(to, block.map_or(BlockId::latest(), Block::id)).await?;
        *offer = match &call.note {
            None => {
                Offer { nonce, fees: offer.fees.filter(|_| offer.nonce == nonce), sent: Vec::new() }
            }
            Some(note) => self.place_in_line(to, note, nonce).await?,
        };
        let is_spent = async |nonce| anyhow::Ok(self.count(to, BlockId::latest()).await? > nonce);
        'offers: while !is_spent(offer.nonce).await? {
            let request = TransactionRequest::default().from(account).to(to.address);
            let request = request.input(call.input.clone().into()).value(call.value);
            // Not on the pending block, which may hold the very call that this one replaces.
            let gas = match to.node.estimate_gas(request).block(BlockId::latest()).await {
                Err(_) if !offer.sent.is_empty() && is_spent(offer.nonce).await? => break,
                gas => gas?,
            };
            let earlier = offer.fees;
            let signed = self.sign(call, gas + gas / 4 + SPARE_GAS, &mut offer).await?;
            if let Err(error) = to.node.send_raw_transaction(&signed).await {
                // If an offer has the nonce after all, that is mined, or outbid in time.
                let raised = std::mem::replace(&mut offer.fees, earlier);
                let free = self.count(to, BlockId::pending()).await?;
                ensure!(free > offer.nonce, error);
                offer.fees = raised;
                if call.note.is_some() && error.is_error_resp() && !offer.is_known(to).await? {
                    *offer = Offer { nonce: free, ..Offer::default() };
                    continue;
                }
            }
            let offered = Instant::now();
            while offered.elapsed() < RESEND_AFTER {
                if is_spent(offer.nonce).await? {
                    break 'offers;
                }
                sleep(POLL.max(offered.elapsed() / 8)).await;
            }
            let behind = if call.note.is_some() { BlockId::pending() } else { BlockId::latest() };
            let count = self.count(to, behind).await?;
            ensure!(count >= offer.nonce, "an earlier transaction of {account} was undone");
        }
        ensure!(!offer.sent.is_empty(), "{account} has sent another transaction meanwhile");
        call.note.iter().for_each(|note| drop(fs::remove_file(note)));
        offer.outcome(to).await
    }

    /// That of the noted offer if it still waits, or else behind all that wait. `mined` counts the others.
    async fn place_in_line(&self, to: &Contract, note: &Path, mined: u64) -> Result<Offer> {
        let noted = fs::read(note).ok().and_then(|it| serde_json::from_slice::<Offer>(&it).ok());
        let offer = match noted {
            Some(offer) if offer.nonce >= mined && offer.is_known(to).await? => offer,
            _ => Offer {
                nonce: self.count(to, BlockId::pending()).await?.max(mined),
                ..Offer::default()
            },
        };
        if offer.nonce > mined {
            let (account, others) = (self.account(), offer.nonce - mined);
            tracing::warn!("this call waits behind {others} earlier transactions of {account}");
        }
        Ok(offer)
    }

    /// The offer's next transaction. It is noted before it is sent, since the node's answer may be lost.
    async fn sign(&self, call: &Call<'_>, gas: u64, offer: &mut Offer) -> Result<Vec<u8>> {
        let Call { to: Contract { node, address, .. }, input, value, note } = call;
        let market = Fees::of_market(node, Fees::LEAST_TIP).await?;
        let funds = node.get_balance(self.account()).await?.saturating_sub(*value);
        let fees = Fees::bid(market, offer.fees, self.max_fee, (funds, gas));
        if fees.max == self.max_fee {
            tracing::warn!("a call waits at the highest fee that --max-fee-gwei allows");
        }
        let transaction = TxEip1559 {
            chain_id: node.get_chain_id().await?,
            nonce: offer.nonce,
            gas_limit: gas,
            max_fee_per_gas: fees.max,
            max_priority_fee_per_gas: fees.tip,
            to: (*address).into(),
            value: *value,
            input: input.clone(),
            ..TxEip1559::default()
        };
        let signed = self.signer.sign(transaction).await?;
        offer.fees = Some(fees);
        offer.sent.push(keccak256(&signed));
        if let Some(Err(error)) = note.as_ref().map(|note| offer.save(note)) {
            tracing::warn!("if this command is repeated, it will not know its own call: {error}");
        }
        Ok(signed)
    }

    /// How many of the account's transactions are in that block or before it.
    async fn count(&self, to: &Contract, block: BlockId) -> Result<u64> {
        Ok(to.node.get_transaction_count(self.account()).block_id(block).await?)
    }
}
