//! Bytes that are still arriving, with a limit on how many may.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::{Bytes, BytesMut};
use shardproof_protocol::api::{ApiError, ErrorCode};

use super::order::Turn;

/// Where the bytes come from.
#[async_trait]
pub trait Pieces: Send {
    /// `None` at the proper end.
    async fn next(&mut self) -> Result<Option<Bytes>, ApiError>;
}

/// The body of a call, as it arrives.
pub struct Incoming {
    pieces: Box<dyn Pieces>,
    /// Received, and not yet handed on.
    held: Vec<Bytes>,
    announced: Option<u64>,
    received: u64,
    limit: (u64, &'static str, ErrorCode),
    turn: Option<Arc<Turn>>,
}

impl Incoming {
    /// `announced` is its length, if the caller gave one.
    pub fn new(pieces: impl Pieces + 'static, announced: Option<u64>) -> Self {
        let limit = (u64::MAX, "a body", ErrorCode::TooLarge);
        Self {
            pieces: Box::new(pieces),
            held: Vec::new(),
            announced,
            received: 0,
            limit,
            turn: None,
        }
    }

    /// What arrives from now on keeps an upload its turn.
    pub(super) fn in_turn(self, turn: Arc<Turn>) -> Self {
        Self { turn: Some(turn), ..self }
    }

    /// To be called where the reader holds nothing that an earlier upload could need.
    pub(super) async fn give_way(&mut self) {
        if let Some(turn) = &self.turn {
            turn.wait().await;
        }
    }

    /// Refuses at once if more than `bytes` were announced, and otherwise when they come.
    pub fn limit(&mut self, bytes: u64, what: &'static str) -> Result<(), ApiError> {
        self.limit_as(bytes, what, ErrorCode::TooLarge)
    }

    /// The same, with this code.
    pub(super) fn limit_as(
        &mut self,
        bytes: u64,
        what: &'static str,
        code: ErrorCode,
    ) -> Result<(), ApiError> {
        self.limit = (bytes, what, code);
        self.within_limit(self.announced.unwrap_or(self.received))
    }

    /// Its length, or else its limit.
    pub(super) fn most_bytes(&self) -> u64 {
        self.announced.unwrap_or(self.limit.0)
    }

    fn within_limit(&self, bytes: u64) -> Result<(), ApiError> {
        let (limit, what, code) = self.limit;
        let too_large = || ApiError::new(code, format!("{what} may have {limit} bytes"));
        (bytes <= limit).then_some(()).ok_or_else(too_large)
    }

    /// `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
        if let Some(piece) = self.held.pop() {
            return Ok(Some(piece));
        }
        let piece = self.pieces.next().await?;
        let bytes = piece.as_ref().map_or(0, |piece| piece.len() as u64);
        self.received += bytes;
        self.turn.iter().for_each(|turn| turn.received(bytes));
        self.within_limit(self.received).map(|()| piece)
    }

    /// The next `bytes` bytes, or fewer at the end.
    pub async fn take(&mut self, bytes: usize) -> Result<Bytes, ApiError> {
        self.take_counting(bytes, |_| Ok(())).await
    }

    /// The same, with the length of each piece given to `count` before that is kept.
    pub(super) async fn take_counting(
        &mut self,
        bytes: usize,
        mut count: impl FnMut(usize) -> Result<(), ApiError>,
    ) -> Result<Bytes, ApiError> {
        let expected = self.announced.map_or(bytes, |all| bytes.min(all as usize));
        let mut taken = BytesMut::with_capacity(expected);
        while taken.len() < bytes
            && let Some(mut piece) = self.next().await?
        {
            let part = piece.split_to(piece.len().min(bytes - taken.len()));
            count(part.len())?;
            taken.extend_from_slice(&part);
            self.put_back(piece);
        }
        Ok(taken.freeze())
    }

    /// These bytes are read again next.
    pub fn put_back(&mut self, bytes: Bytes) {
        self.held.extend((!bytes.is_empty()).then_some(bytes));
    }
}
