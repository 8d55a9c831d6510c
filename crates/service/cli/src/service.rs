//! What the commands that call a running service share.

use std::{fmt::Write, path::PathBuf, pin::pin, time::Duration};

use anyhow::Result;
use shardproof_client::{Client, ClientConfig, Error};
use shardproof_protocol::api::{ErrorCode, JobState, JobStatus, SpanMode, Waiting, owner_of};

use crate::output::{Outcome, Output};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Service")]
pub struct Service {
    /// The API of every coordinator, separated by commas.
    #[arg(long, env = "SHARDPROOF_URL", value_delimiter = ',', required = true)]
    url: Vec<String>,
    /// A tenant's, operator's, market's or judge's token.
    #[arg(long, env = "SHARDPROOF_TOKEN", hide_env_values = true)]
    token: String,
    /// A certificate in PEM to trust, beside the system's.
    #[arg(long, env = "SHARDPROOF_CA")]
    ca: Option<PathBuf>,
    /// Seconds to keep trying while the service is unreachable, has no leader, or is full.
    #[arg(long, env = "SHARDPROOF_PATIENCE", default_value_t = 60)]
    patience: u64,
    /// Where circuits' shards and calculators are kept [default: ~/.cache/shardproof].
    #[arg(long, env = "SHARDPROOF_CACHE")]
    cache: Option<PathBuf>,
}

impl Service {
    pub fn client(self) -> Result<Client> {
        let Self { url: urls, token, ca, patience, cache } = self;
        let cache = cache.or_else(default_cache);
        let patience = Duration::from_secs(patience);
        let config = ClientConfig { ca, cache, patience, ..ClientConfig::new(urls, token) };
        Ok(Client::new(config)?)
    }

    pub fn call<T>(self, call: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        let runtime = tokio::runtime::Runtime::new()?;
        let answer = runtime.block_on(call(self.client()?));
        runtime.shutdown_background();
        answer
    }

    /// The same options, for a child's environment.
    pub fn variables(self) -> Vec<(&'static str, String)> {
        let ca = self.ca.map(|ca| ("SHARDPROOF_CA", ca.display().to_string()));
        let patience = ("SHARDPROOF_PATIENCE", self.patience.to_string());
        let always = [("SHARDPROOF_URL", self.url.join(",")), ("SHARDPROOF_TOKEN", self.token)];
        always.into_iter().chain([patience]).chain(ca).collect()
    }
}

pub fn default_cache() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".cache/shardproof"))
}

/// Which of a tenant's jobs a command reads.
#[derive(clap::Args)]
pub struct Series {
    // It changes what is read, and is no trade-off. See journal/spans.md.
    /// Take the tenant's spans in place of its batches. Numbers are then those of spans.
    #[arg(long)]
    pub spans: bool,
    #[command(flatten)]
    whose: Whose,
}

/// Lets an operator read what a tenant does.
#[derive(clap::Args)]
pub struct Whose {
    /// With an operator's token, the tenant that is meant.
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
}

impl Whose {
    pub fn of(&self, client: Client) -> Result<Client, Error> {
        self.tenant.as_ref().map_or(Ok(client.clone()), |it| client.viewing(it))
    }
}

impl Series {
    pub fn of(&self, client: Client) -> Result<Client, Error> {
        self.whose.of(if self.spans { client.spans() } else { client })
    }

    /// What one of them is called.
    pub fn noun(&self) -> &'static str {
        if self.spans { "span" } else { "batch" }
    }
}

/// The arguments of a command that acts on one batch.
#[derive(clap::Args)]
pub struct OneBatch {
    /// The batch's number.
    #[arg(long)]
    pub batch: u64,
    #[command(flatten)]
    pub service: InGeneration,
}

/// The arguments of a command whose numbers are those of one generation.
#[derive(Clone, clap::Args)]
pub struct InGeneration {
    /// The generation that is meant, so that a script which runs late changes nothing after a
    /// rewind. With it, `proof` also fetches a withdrawn proof [default: the present one].
    #[arg(long, value_name = "NUMBER")]
    pub generation: Option<u64>,
    #[command(flatten)]
    service: Service,
}

impl InGeneration {
    pub fn call<T>(self, call: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        let named =
            |client: Client| self.generation.map_or(client.clone(), |it| client.in_generation(it));
        self.service.call(async |client| call(named(client)).await)
    }
}

/// Waits until the span has begun, unless spans are off. Nobody can say beforehand when that will be.
pub async fn await_span(spans: &Client, span: u64) -> Result<()> {
    while spans.status(span).await.is_err_and(|it| it.code() == Some(ErrorCode::NotFound))
        && spans.spanning().await?.mode != SpanMode::Off
    {
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    Ok(())
}

/// Waits until the batch is settled, and meanwhile says what it is waiting for.
pub async fn wait(client: &Client, batch: u64) -> Result<JobStatus> {
    let (mut settled, mut said) = (pin!(client.wait(batch)), Default::default());
    loop {
        let news = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            Ok::<_, Error>((describe(&client.status(batch).await?), obstacle(client, batch).await?))
        };
        tokio::select! {
            job = &mut settled => return Ok(job?),
            news = news => if let Ok(news) = news && news != said {
                said = news;
                tracing::info!("{}", said.0);
                said.1.iter().for_each(|obstacle| tracing::warn!("{obstacle}"));
            }
        }
    }
}

/// What keeps the batch from being published until the tenant acts, and what to do about it.
async fn obstacle(client: &Client, batch: u64) -> Result<Option<String>, Error> {
    let first = client.jobs(None, 1).await?.next_batch;
    let (trouble, remedy) = match client.status(first).await {
        _ if first >= batch => return Ok(None),
        Ok(JobStatus { failure: Some(failure), .. }) => (
            format!("has failed: {}", failure.reason),
            format!("Submit it again, or run `shardproof retry --batch {first}`"),
        ),
        Err(error) if error.code() == Some(ErrorCode::NotFound) => {
            ("has not been submitted".into(), "Submit it".into())
        }
        other => return other.map(|_| None),
    };
    Ok(Some(format!(
        "batch {batch} cannot be published, because batch {first} {trouble}. {remedy}, or give it \
         up with `shardproof skip --batch {first}`"
    )))
}

/// A failed job is a "no".
pub fn report(job: &JobStatus, output: Output) -> Result<Outcome> {
    match job.state {
        JobState::Failed => output.no(job, describe(job)),
        _ => output.yes(job, describe(job)),
    }
}

fn kind(job: &JobStatus) -> &'static str {
    if owner_of(&job.tenant) == job.tenant { "batch" } else { "span" }
}

pub fn describe(job: &JobStatus) -> String {
    let mut text =
        format!("{} {}: {}", kind(job), job.batch, format!("{:?}", job.state).to_lowercase());
    let _ = match (&job.failure, job.waiting, job.state) {
        (Some(failure), ..) => write!(text, ": {}", failure.reason),
        (_, Some(Waiting::Workers), _) => write!(text, ", waiting for workers"),
        (_, Some(Waiting::Turn), _) => write!(text, ", waiting for its turn"),
        (_, Some(Waiting::Span), _) => write!(text, ", waiting for its span"),
        (.., JobState::Spanned) => write!(text, ", in span {}", job.span.unwrap_or_default()),
        (_, Some(Waiting::Twin { batch }), _) => {
            write!(text, ", waiting for the proof of batch {batch}")
        }
        (_, Some(Waiting::Batch { batch }), _) => write!(text, ", waiting for batch {batch}"),
        (.., JobState::Proving) => {
            write!(text, ", {} of {} barriers passed", job.barriers_passed, job.barriers)
        }
        _ => Ok(()),
    };
    if let Some(blob) = &job.unreadable {
        let remedy = match blob.starts_with(shardproof_coordinator::keys::UPLOADS) {
            true => "submit the same witness again",
            false => "register the circuit again",
        };
        let _ = write!(text, "; {blob} cannot be read, and if that lasts, {remedy}");
    }
    if let Some(end) = job.expected_at {
        let seconds = end.saturating_sub(job.acknowledged_at) as f64 / 1e3;
        let _ = write!(text, ", expected to take {seconds:.1} s in all");
    }
    text
}

/// One line for each item, or `none`.
pub fn lines<T>(items: &[T], none: &str, line: impl Fn(&T) -> String) -> String {
    match items {
        [] => none.into(),
        _ => items.iter().map(line).collect::<Vec<_>>().join("\n"),
    }
}
