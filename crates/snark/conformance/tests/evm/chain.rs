//! An EVM in memory, with Ethereum's present rules and prices.

use std::process::Command;

use revm::context::TxEnv;
use revm::context::result::ExecutionResult;
use revm::database::InMemoryDB;
use revm::handler::MainnetContext;
use revm::primitives::{Address, TxKind};
use revm::state::{AccountInfo, Bytecode};
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext, MainnetEvm};
use serde_json::{Value, json};
use shardproof_verifier::MAX_TRANSACTION_GAS;

pub struct Chain {
    evm: MainnetEvm<MainnetContext<InMemoryDB>>,
    caller: Address,
    nonce: u64,
    /// Each transaction so far.
    sent: Vec<Value>,
}

impl Chain {
    pub fn new() -> Self {
        let evm = Context::mainnet().with_db(InMemoryDB::default()).build_mainnet();
        Self { evm, caller: Address::ZERO, nonce: 0, sent: Vec::new() }
    }

    /// Another account sends all later transactions.
    pub fn become_a_stranger(&mut self) {
        (self.caller, self.nonce) = (Address::repeat_byte(0x55), 0);
    }

    /// As if that contract had destroyed itself, and a copy of the other had been created in its place.
    pub fn replace_code(&mut self, of: Address, by: Address) {
        let accounts = &mut self.evm.ctx.journaled_state.database.cache.accounts;
        accounts.get_mut(&of).unwrap().info = accounts[&by].info.clone();
    }

    /// As an account does that delegates to another's code (EIP-7702).
    pub fn delegate(&mut self, account: Address, to: Address) {
        let info = AccountInfo::default().with_code(Bytecode::new_eip7702(to));
        self.evm.ctx.journaled_state.database.insert_account_info(account, info);
    }

    /// Sends every transaction so far to anvil too, where each must succeed. Returns their gas.
    pub fn replay_on_anvil(&self) -> Vec<u64> {
        let file = tempfile::NamedTempFile::new().unwrap();
        serde_json::to_writer(&file, &self.sent).unwrap();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/evm/replay.mjs");
        let output = Command::new("node").arg(script).arg(file.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().map(|it| it.parse().unwrap()).collect()
    }

    pub fn deploy(&mut self, code: Vec<u8>) -> Address {
        self.try_deploy(code).expect("the contract deploys")
    }

    pub fn try_deploy(&mut self, code: Vec<u8>) -> Option<Address> {
        let result = self.send(TxKind::Create, code, MAX_TRANSACTION_GAS as u64);
        result.created_address().filter(|_| result.is_success())
    }

    pub fn send(&mut self, to: impl Into<TxKind>, data: Vec<u8>, gas: u64) -> ExecutionResult {
        let to = to.into();
        self.sent.push(json!({ "to": to.to().map(Address::to_string), "data": format!("0x{}", hex::encode(&data)) }));
        let transaction = TxEnv::builder().kind(to).data(data.into()).gas_limit(gas);
        let result = self
            .evm
            .transact_commit(transaction.caller(self.caller).nonce(self.nonce).build().unwrap());
        self.nonce += 1;
        result.unwrap()
    }
}

/// Gas for any transaction here.
pub const PLENTY: u64 = 10_000_000;
