//! An EVM in memory, with Ethereum's present rules and prices.

use revm::context::TxEnv;
use revm::context::result::ExecutionResult;
use revm::database::InMemoryDB;
use revm::handler::MainnetContext;
use revm::primitives::{Address, TxKind};
use revm::{Context, ExecuteCommitEvm, MainBuilder, MainContext, MainnetEvm};
use shardproof_verifier::MAX_TRANSACTION_GAS;

pub struct Chain {
    evm: MainnetEvm<MainnetContext<InMemoryDB>>,
    caller: Address,
    nonce: u64,
}

impl Chain {
    pub fn new() -> Self {
        let evm = Context::mainnet().with_db(InMemoryDB::default()).build_mainnet();
        Self { evm, caller: Address::ZERO, nonce: 0 }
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

    pub fn deploy(&mut self, code: Vec<u8>) -> Address {
        self.try_deploy(code).expect("the contract deploys")
    }

    pub fn try_deploy(&mut self, code: Vec<u8>) -> Option<Address> {
        let result = self.send(TxKind::Create, code, MAX_TRANSACTION_GAS as u64);
        result.created_address().filter(|_| result.is_success())
    }

    pub fn send(&mut self, to: impl Into<TxKind>, data: Vec<u8>, gas: u64) -> ExecutionResult {
        let transaction = TxEnv::builder().kind(to.into()).data(data.into()).gas_limit(gas);
        let result = self
            .evm
            .transact_commit(transaction.caller(self.caller).nonce(self.nonce).build().unwrap());
        self.nonce += 1;
        result.unwrap()
    }
}

/// Gas for any transaction here.
pub const PLENTY: u64 = 10_000_000;
