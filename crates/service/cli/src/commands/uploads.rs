use anyhow::Result;
use shardproof_protocol::{Id, api::OpenUpload};

use crate::output::{Outcome, Output};
use crate::service::{Service, lines};

/// List the uploads that were opened and never submitted. They count against the tenant's limits
/// until they expire.
#[derive(clap::Args)]
pub struct Args {
    /// First delete the uploads with these ids, and the slices that they have stored.
    #[arg(long, num_args = 1.., value_name = "ID")]
    delete: Vec<Id>,
    #[command(flatten)]
    service: Service,
}

pub fn run(args: Args, output: Output) -> Result<Outcome> {
    let open = args.service.call(async |client| {
        for id in args.delete {
            client.delete_upload(id).await?;
        }
        Ok(client.open_uploads().await?)
    })?;
    let line = |OpenUpload { id, batch, circuit, expires_in_s }: &OpenUpload| {
        format!("{id}: batch {batch} of circuit {circuit}, expires in {expires_in_s} s")
    };
    output.yes(&open, lines(&open, "no upload is open", line))
}
