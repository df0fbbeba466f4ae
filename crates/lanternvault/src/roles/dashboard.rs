//! `dashboard`.

use std::net::SocketAddr;

use anyhow::Result;
use clap::Args;
use serde_json::json;

use crate::options::NetworkFile;
use crate::output::Output;

#[derive(Args)]
pub(crate) struct Dashboard {
    /// Where to serve it, over plain HTTP. Port 0 takes any that is free.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8600")]
    listen: SocketAddr,
    #[command(flatten)]
    network: NetworkFile,
}

impl Dashboard {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (interrupted, network) = (daemon::stop_signal(), self.network.visit()?);
        let listener = daemon::listen(self.listen, "--listen").await?;
        let url = format!("http://{}/", listener.local_addr()?);
        out.show(json!({ "url": url }), format_args!("open {url}; Ctrl-C stops it"))?;
        tokio::select! {
            () = interrupted => Ok(()),
            served = dashboard::serve(listener, network) => Ok(served?),
        }
    }
}
