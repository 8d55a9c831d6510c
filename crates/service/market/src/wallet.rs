//! Sending one transaction at a time to the contract, until it is mined.

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, TxHash, U256};
use alloy_provider::Provider;
use alloy_rpc_types_eth::{BlockId, TransactionRequest};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result, bail, ensure};
use shardproof_relay::{Address as Account, Fees, Signer};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::Contract;

const POLL: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_secs(40);
/// Others may change a slot before the call is mined, and make it dearer. Unused gas costs nothing.
const SPARE_GAS: u64 = 50_000;

/// An account that calls the contract.
pub struct Wallet {
    signer: Signer,
    max_fee: u128,
    /// The block whose count of transactions is the next nonce.
    behind: BlockId,
    /// The nonce and the fees of the last offer. Holding it is the turn to send.
    offer: Mutex<Option<(u64, Fees)>>,
}

impl Wallet {
    /// For an account that nothing else uses. It outbids whatever an earlier life left waiting.
    /// `max_fee` is in wei for a unit of gas.
    pub fn dedicated(signer: Signer, max_fee: u128) -> Self {
        Self { signer, max_fee, behind: BlockId::latest(), offer: Mutex::new(None) }
    }

    /// For a person's account, whose other transactions must not be replaced.
    pub fn shared(signer: Signer, max_fee: u128) -> Self {
        Self { behind: BlockId::pending(), ..Self::dedicated(signer, max_fee) }
    }

    /// Its address.
    pub fn account(&self) -> Account {
        self.signer.address()
    }

    /// Returns once the call is in a block. One that the contract would refuse is not sent.
    pub async fn send<C: SolCall>(&self, to: &Contract, call: C, value: U256) -> Result<TxHash> {
        let name = C::SIGNATURE.split('(').next().unwrap_or_default();
        let sent = self.get_mined(to, call.abi_encode().into(), value).await;
        sent.map_err(|error| to.describe(error)).with_context(|| format!("cannot call `{name}`"))
    }

    async fn get_mined(&self, to: &Contract, input: Bytes, value: U256) -> Result<TxHash> {
        let (node, account, mut offer) = (&to.node, self.account(), self.offer.lock().await);
        let nonce = node.get_transaction_count(account).block_id(self.behind).await?;
        let is_spent = async || anyhow::Ok(node.get_transaction_count(account).await? > nonce);
        let mut sent = Vec::new();
        'offers: loop {
            let request = TransactionRequest::default().from(account).to(to.address);
            let request = request.input(input.clone().into()).value(value);
            // Not on the pending block, which may hold the very call that this one replaces.
            let gas = match node.estimate_gas(request).block(BlockId::latest()).await {
                Err(_) if !sent.is_empty() && is_spent().await? => break,
                gas => gas?,
            };
            let market = node.estimate_eip1559_fees().await?;
            let market = Fees { max: market.max_fee_per_gas, tip: market.max_priority_fee_per_gas };
            let earlier = offer.filter(|it| it.0 == nonce).map(|it| it.1);
            let fees = Fees::offer(market, earlier, self.max_fee);
            if fees.max == self.max_fee {
                tracing::warn!("a call waits at the highest fee that --max-fee-gwei allows");
            }
            let transaction = TxEip1559 {
                chain_id: node.get_chain_id().await?,
                nonce,
                gas_limit: gas + gas / 4 + SPARE_GAS,
                max_fee_per_gas: fees.max,
                max_priority_fee_per_gas: fees.tip,
                to: to.address.into(),
                value,
                input: input.clone(),
                ..TxEip1559::default()
            };
            match node.send_raw_transaction(&self.signer.sign(transaction).await?).await {
                Ok(pending) => sent.push(*pending.tx_hash()),
                // Another offer has the nonce. It is mined, or outbid in time.
                Err(_) if node.get_transaction_count(account).pending().await? > nonce => {}
                Err(error) => return Err(error.into()),
            }
            *offer = Some((nonce, fees));
            let offered = Instant::now();
            while offered.elapsed() < RESEND_AFTER {
                if is_spent().await? {
                    break 'offers;
                }
                sleep(POLL.max(offered.elapsed() / 8)).await;
            }
            let count = node.get_transaction_count(account).block_id(self.behind).await?;
            ensure!(count >= nonce, "an earlier transaction of {account} was undone");
        }
        // A node may count a transaction a moment before it has the receipt.
        for _ in 0..20 {
            for &hash in &sent {
                if let Some(receipt) = node.get_transaction_receipt(hash).await? {
                    ensure!(receipt.status(), "{hash} was mined, and failed");
                    return Ok(hash);
                }
            }
            sleep(POLL).await;
        }
        bail!("another transaction of {account} was mined in its place")
    }
}
