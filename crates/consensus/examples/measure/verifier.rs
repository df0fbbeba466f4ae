//! One measured process. It submits the load that it reads on its input, and prints how that went.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use consensus::{Blocks, Class, Config, Handle, Member, Timing};
use protocol::SecretKey;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::time::{sleep, sleep_until};

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub seed: [u8; 32],
    pub listen: SocketAddr,
    pub peers: Vec<Member>,
    pub folder: PathBuf,
    pub timing: Timing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Load {
    pub per_second: u32,
    pub bytes: usize,
    pub seconds: u32,
}

pub(crate) async fn run(plan: Plan) {
    daemon::init_logs();
    let config = Config {
        identity: SecretKey::from_seed(plan.seed),
        listen: plan.listen,
        peers: plan.peers,
        data_dir: plan.folder.join("data"),
        secrets_dir: plan.folder.join("secrets"),
        timing: plan.timing,
        min_height: 0,
    };
    let genesis = consensus::ceremony(&config).await.unwrap();
    let (handle, mut blocks) = consensus::start(config, genesis).await.unwrap();
    while handle.status().tip.is_none_or(|tip| blocks.anchor().height() < tip) {
        tokio::select! { _ = blocks.next() => {}, () = sleep(Duration::from_millis(10)) => {} }
    }
    println!("caught up");
    let mut orders = BufReader::new(stdin()).lines();
    loop {
        tokio::select! {
            block = blocks.next() => drop(block.unwrap()),
            order = orders.next_line() => {
                let Ok(Some(order)) = order else { return };
                println!("{}", offer(&handle, &mut blocks, serde_json::from_str(&order).unwrap()).await);
            }
        }
    }
}

/// Submits at random moments, and times each transaction from when it was due.
async fn offer(handle: &Handle, blocks: &mut Blocks, load: Load) -> String {
    let (began, first) = (Instant::now(), blocks.anchor().height());
    let (span, count) = (Duration::from_secs(load.seconds.into()), load.per_second * load.seconds);
    let moment = |nth| began + span.mul_f64(if nth == 0 { 0.0 } else { rand::random() });
    let mut due: Vec<_> = (0..count).map(moment).collect();
    due.sort_by(|a, b| b.cmp(a));
    let (mut waiting, mut took, mut refused) = (HashMap::new(), Vec::new(), 0);
    while !(due.is_empty() && waiting.is_empty()) || (count == 0 && began.elapsed() < span) {
        let next = due.last().copied();
        tokio::select! {
            () = sleep_until(next.unwrap_or(began).into()), if next.is_some() => {
                let id: [u8; 16] = rand::random();
                let transaction = Bytes::from([&id, &vec![0; load.bytes - id.len()][..]].concat());
                match (handle.submit(Class::Client, transaction), due.pop()) {
                    (Ok(()), Some(at)) => drop(waiting.insert(id.to_vec(), at)),
                    _ => refused += 1,
                }
            }
            block = blocks.next() => {
                let ours = block.unwrap().transactions.into_iter().filter_map(|t| waiting.remove(&t[..16]));
                took.extend(ours.map(|at| at.elapsed().as_millis()));
            }
        }
    }
    took.sort_unstable();
    let at = |percent: usize| took.get(took.len().saturating_sub(1) * percent / 100).unwrap_or(&0);
    let rate = (blocks.anchor().height() - first) as f64 / began.elapsed().as_secs_f64();
    format!(
        "p50 {} ms, p99 {} ms, most {} ms, {refused} refused, {rate:.0} blocks/s",
        at(50),
        at(99),
        at(100)
    )
}
