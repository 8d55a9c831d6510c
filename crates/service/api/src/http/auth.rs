//! Bearer tokens. A handler says who may call it by the extractor that it takes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::{iter::repeat, path::Path, sync::Arc, sync::atomic::Ordering, time::Duration};

use axum::extract::{self, FromRequestParts, Query, State};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
use axum::{Json, Router, routing::get};
use serde::Deserialize;
use shardproof_coordinator::connection_limits::Pass;
use shardproof_coordinator::reloading::Reloading;
use shardproof_digest::Digest;
use shardproof_protocol::api::{ErrorCode, Keeping, Tokens, spans_of};
use tokio::sync::watch;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refused, refuse};

/// Anyone with a valid token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    Tenant(String),
    Operator,
    Market,
    Judge,
}

/// Tokens are looked up by their hash, so the time that a guess takes says nothing about them.
pub struct Holders(Reloading<Listed>);

/// What the tenants file says.
#[derive(Debug)]
struct Listed {
    callers: HashMap<String, Caller>,
    /// The hashes of those that only read.
    readers: HashSet<String>,
    terms: Terms,
}

/// What the operator promises tenants, and asks of them.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Terms {
    /// As [`Tokens::shares`] gives them.
    pub shares: BTreeMap<String, (f64, Option<Duration>)>,
    pub keeping: BTreeMap<String, Keeping>,
}

impl Listed {
    fn token(&self, hash: String) -> Option<Token> {
        let caller = self.callers.get(&hash)?.clone();
        Some(Token { caller, is_read_only: self.readers.contains(&hash), hash })
    }

    /// A mistake elsewhere in the file must not keep alive a token that was taken out, or commented
    /// out. A file that names no token at all is no edit of the last one, and changes nothing.
    fn still_in(&self, unsound: &str) -> Option<Self> {
        let mut named = HashSet::new();
        for mut line in unsound.lines() {
            while let Some(at) = line.find(['"', '\'', '#'])
                && let (quote @ ("\"" | "'"), rest) = line[at..].split_at(1)
            {
                let piece;
                (piece, line) = rest.split_once(quote).unwrap_or((rest, ""));
                named.extend([piece.to_lowercase(), Tokens::hash(piece)]);
            }
        }
        let mut callers = self.callers.clone();
        callers.retain(|hash, _| named.contains(hash));
        // The edit may be meant to lengthen a retention, so nothing is deleted meanwhile.
        let mut terms = self.terms.clone();
        terms.keeping.values_mut().for_each(|it| it.days = None);
        (!callers.is_empty()).then(|| Self { callers, readers: self.readers.clone(), terms })
    }
}

/// Whether this very coordinator accepts the token with a hash. It needs no token: a hash opens
/// nothing, and whoever has the token learns as much from any call.
pub(super) fn routes() -> Router<Api> {
    let accepts = async |State(api): State<Api>, extract::Path(hash): extract::Path<String>| {
        Json(api.holders.0.get().callers.contains_key(&hash))
    };
    Router::new().route("/accepts/{hash}", get(accepts))
}

/// Parses a tenants file. An error quotes no token.
pub fn read_tokens(text: &str) -> anyhow::Result<Tokens> {
    shardproof_store::parse_secret_toml(text).map_err(anyhow::Error::msg)
}

impl Holders {
    /// Reads the tenants file, and again whenever it changes.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = |[bytes]: &[Vec<u8>; 1]| encoding_rs::UTF_8.decode(bytes).0.into_owned();
        let parse = move |file: &_| Self::parse(&text(file));
        Reloading::salvaging([path], parse, move |last, file| last.still_in(&text(file))).map(Self)
    }

    fn parse(text: &str) -> anyhow::Result<Listed> {
        let listed = read_tokens(text)?;
        let tokens = listed.clone().hashed().map_err(anyhow::Error::msg)?;
        if tokens != listed {
            tracing::warn!("the tenants file holds tokens in the clear, where hashes would do");
        }
        let shares = tokens.shares().map_err(anyhow::Error::msg)?;
        let readers = tokens.readers.values().flatten().cloned().collect();
        let tenants = tokens.tenants.into_iter().chain(tokens.readers);
        let tenants = tenants.map(|(name, list)| (Caller::Tenant(name), list));
        let others = [
            (Caller::Operator, tokens.operators),
            (Caller::Market, tokens.markets),
            (Caller::Judge, tokens.judges),
        ];
        let each = |(caller, list): (Caller, Vec<String>)| list.into_iter().zip(repeat(caller));
        let callers = tenants.chain(others).flat_map(each).collect();
        Ok(Listed { callers, readers, terms: Terms { shares, keeping: tokens.keeping } })
    }

    /// The tenants' terms, and what returns once they have changed.
    pub(super) fn terms(&self) -> (Terms, impl Future<Output = ()> + use<>) {
        let listed = self.0.get();
        (listed.terms.clone(), self.0.until(move |now| now.terms != listed.terms))
    }

    /// From then on the connection is the caller's, and no stranger's. It lasts no longer than the token.
    pub(super) fn admit(&self, parts: &Parts) -> Answer<Caller> {
        let unknown = "send a valid token, as `Authorization: Bearer TOKEN`";
        let token = self.token(&parts.headers);
        let token = token.ok_or_else(|| refuse(ErrorCode::Unauthenticated, unknown))?;
        let (caller, is_read_only) = (token.caller.clone(), token.is_read_only);
        if let Some(LatestToken(latest)) = parts.extensions.get() {
            latest.send_replace(Some(token));
        }
        if let Some(connection) = parts.extensions.get::<Arc<Pass<Caller>>>() {
            connection.log_in(&caller);
        }
        if is_read_only && !parts.method.is_safe() {
            return Err(refuse(ErrorCode::Forbidden, "this token is read-only"));
        }
        Ok(caller)
    }

    pub(super) fn token(&self, headers: &HeaderMap) -> Option<Token> {
        let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let hash = Tokens::hash(token.trim());
        self.0.get().token(hash).filter(|_| scheme.eq_ignore_ascii_case("bearer"))
    }

    /// Returns once the token is no longer its caller's.
    pub(super) fn revoked(&self, token: Option<Token>) -> impl Future<Output = ()> + use<> {
        self.0.until(move |all| token.as_ref().is_none_or(|it| all.token(it.hash.clone()) != token))
    }

    /// Returns once that is so of the token of a connection's latest call.
    pub(super) async fn latest_revoked(&self, LatestToken(latest): &LatestToken) {
        let mut latest = latest.subscribe();
        loop {
            let token = latest.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = latest.changed() => {}
                () = self.revoked(token.clone()), if token.is_some() => return,
            }
        }
    }
}

/// A token that was valid when it was shown.
#[derive(Clone, PartialEq)]
pub(super) struct Token {
    pub hash: String,
    pub caller: Caller,
    pub is_read_only: bool,
}

/// The latest valid one on a connection. A call is over only when its connection has another.
#[derive(Clone, Default)]
pub(super) struct LatestToken(watch::Sender<Option<Token>>);

fn needs(token: &str) -> Refused {
    refuse(ErrorCode::Forbidden, format!("this call needs {token} token"))
}

impl FromRequestParts<Api> for Caller {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let caller = api.holders.admit(parts)?;
        if caller.tenant().is_some() {
            api.node.vitals.tenant_called.store(true, Ordering::Relaxed);
        }
        Ok(caller)
    }
}

/// A tenant, acting for itself.
pub struct Tenant(pub String);

impl FromRequestParts<Api> for Tenant {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        match Caller::from_request_parts(parts, api).await? {
            Caller::Tenant(name) => Ok(Self(name)),
            _ => Err(needs("a tenant's")),
        }
    }
}

/// Tells the caller's token from its others.
pub struct Bearer(pub Digest);

impl FromRequestParts<Api> for Bearer {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let token = api.holders.token(&parts.headers).ok_or_else(|| needs("a valid"))?;
        Ok(Self(Digest::of(token.hash.as_bytes())))
    }
}

pub struct Operator;

impl FromRequestParts<Api> for Operator {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let caller = Caller::from_request_parts(parts, api).await?;
        (caller == Caller::Operator).then_some(Self).ok_or_else(|| needs("an operator's"))
    }
}

/// An operator or a market.
pub struct Overseer;

impl FromRequestParts<Api> for Overseer {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        match Caller::from_request_parts(parts, api).await? {
            Caller::Tenant(_) | Caller::Judge => Err(needs("an operator's or a market's")),
            _ => Ok(Self),
        }
    }
}

/// The tenant whose jobs are read: the caller, or the one that an operator names.
pub struct Viewed(pub String);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// For operators: the tenant whose jobs to read.
    tenant: Option<String>,
    /// Read the tenant's spans, by their own numbers, in place of its batches.
    spans: Option<bool>,
}

impl FromRequestParts<Api> for Viewed {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Answer<Self> {
        let caller = Caller::from_request_parts(parts, api).await?;
        let Query(Whose { tenant, spans }) = Query::try_from_uri(&parts.uri)
            .map_err(|error| refuse(ErrorCode::BadRequest, error.body_text()))?;
        let viewed = |name: String| Self(if spans == Some(true) { spans_of(&name) } else { name });
        match (caller, tenant) {
            (Caller::Tenant(name), None) => Ok(viewed(name)),
            (Caller::Tenant(name), Some(named)) if named == name => Ok(viewed(name)),
            (Caller::Operator, Some(named)) if Tokens::is_name(&named) => Ok(viewed(named)),
            (Caller::Operator, _) => Err(refuse(ErrorCode::BadRequest, "add ?tenant=NAME")),
            _ => Err(needs("that tenant's or an operator's")),
        }
    }
}

impl Holders {
    /// Every tenant's name, sorted.
    pub fn tenants(&self) -> std::collections::BTreeSet<String> {
        self.0.get().callers.values().filter_map(Caller::tenant).map(str::to_owned).collect()
    }
}

impl Caller {
    /// Whose allowance its transfers count against. No tenant has the others' names.
    pub fn account(&self) -> &str {
        match self {
            Self::Tenant(name) => name,
            Self::Operator => "the operators",
            Self::Market => "the markets",
            Self::Judge => "the judges",
        }
    }

    pub fn tenant(&self) -> Option<&str> {
        match self {
            Self::Tenant(name) => Some(name),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Holders;

    #[test]
    fn an_unsound_file_keeps_the_tokens_that_it_still_quotes() {
        let kept = r#"operators = ["it's-a-long-#-token", 'a-"quoted"-long-token']"#;
        let last = Holders::parse(&format!("{kept}\nmarkets = ['0123456789abcdef']")).unwrap();
        let now = last.still_in(&format!("oops\n{kept} # '0123456789abcdef'")).unwrap();
        assert!(now.callers.into_values().eq([const { super::Caller::Operator }; 2]));
    }

    #[test]
    fn unsafe_tenants_files_are_refused_without_quoting_a_token() {
        let token = "0123456789abcdef";
        assert!(Holders::parse(&format!("[tenants]\na = ['{token}']")).is_ok());
        for bad in [
            "[tenants]\na = ['short']".to_owned(),
            format!("[tenants]\n'a/b' = ['{token}']"),
            format!("operators = ['{token}']\n[tenants]\na = ['{token}']"),
            format!("operators = ['sha256:{token}']"),
            format!("operator = ['{token}']"),
            format!("[tenants]\na = ['{token}'"),
            format!("[tenants]\na = []\n[readers]\nb = ['{token}']"),
            format!("[tenants]\na = ['{token}']\n[readers]\na = ['{token}']"),
            format!("[tenants]\na = ['{token}']\n[keeping]\nb.days = 1"),
            format!("[tenants]\na = ['{token}']\n[keeping]\na.days = 0"),
            format!("[tenants]\na = ['{token}']\n[keeping]\na.days = -1"),
            format!("[tenants]\na = ['{token}']\n[keeping]\na.days = nan"),
            format!("[tenants]\na = ['{token}']\n[keeping]\na.most_batches = 0"),
        ] {
            let error = Holders::parse(&bad).expect_err(&bad);
            assert!(!format!("{error:#}").contains(token), "{error}");
        }
    }

    #[test]
    fn reservations_leave_a_fifth_of_the_fleet_and_those_without_a_share_divide_the_rest() {
        let parse =
            |text| Holders::parse(&format!("[tenants]\na=[]\nb=[]\nc=[]\n[reservations]\n{text}"));
        let shares = parse("a.share = 0.3\nb.target_s = 10\nc.target_s = 0.5").unwrap();
        let shares = shares.terms.shares;
        let targets =
            [None, Some(10_000), Some(500)].map(|it| it.map(super::Duration::from_millis));
        assert!(shares.into_values().eq([0.3, 0.25, 0.25].into_iter().zip(targets)));
        assert!(parse("a.share = 0.1\nb.share = 0.4\nc.share = 0.3").is_ok());
        for (bad, why) in [
            ("d.share = 0.1", "not under [tenants]"),
            ("a.share = 20", "the share of a must"),
            ("a.share = nan", "the share of a must"),
            ("a.share = 0", "the share of a must"),
            ("a.target_s = -1", "the target_s of a must"),
            ("a.target_s = inf", "the target_s of a must"),
            ("a.target = 10", "unknown field `target`"),
            ("a.share = 0.5\nb.share = 0.4", "add up to 0.9"),
            ("a.share = 0.8\nb.target_s = 1", "some left"),
        ] {
            assert!(parse(bad).expect_err(bad).to_string().contains(why), "{bad}");
        }
    }
}
