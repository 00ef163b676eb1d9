//! The lines that say how long a synchronous job's rounds take, and whom they wait for.

use std::collections::BTreeMap;

use embank_wire::status::{ServerStatus, Status};
use embank_wire::{RoundTimes, ServerId};

/// So many hosts and servers are named.
const NAMED: usize = 3;

/// Describes the rounds between two statuses, if there were any.
pub(super) fn describe(earlier: &Status, status: &Status) -> Vec<String> {
    let lately = |server: &ServerStatus| {
        // A coordinator that has only just heard of a server cannot say when its rounds were.
        let before = earlier.servers.iter().find(|it| it.id == server.id)?.round_times.as_ref()?;
        Some((server.id, server.round_times.clone()?.since(before)))
    };
    let by_primary: BTreeMap<ServerId, RoundTimes> = status.servers.iter().filter_map(lately).collect();
    let mut all = RoundTimes::default();
    by_primary.values().for_each(|times| all.add(times));
    if all.rounds == 0 && all.first_parts_us + all.last_parts_us == 0 {
        return Vec::new();
    }

    // A job that is stuck ends no round, but has one open on each shard.
    let per_round = |sum_us| mean_ms(sum_us, all.rounds.max(status.shards.len() as u64));
    let hosts = all.hosts_us.iter().map(|(host, &sum_us)| (per_round(sum_us), format!("host {host}")));
    let servers = all.saves.iter().filter(|(_, saves)| **saves > 0).map(|(server, &saves)| {
        let saving = mean_ms(all.saves_us.get(server).copied().unwrap_or(0), saves);
        let own_rounds = by_primary.get(server).filter(|times| times.rounds > 0);
        let working = own_rounds.map_or(0.0, |times| mean_ms(times.work_us, times.rounds));
        (saving + working, format!("server {server}"))
    });
    let mut awaited: Vec<_> = hosts.chain(servers).filter(|(ms, _)| *ms > 0.0).collect();
    awaited.sort_by(|a, b| b.0.total_cmp(&a.0));
    let named: Vec<_> = awaited.iter().take(NAMED).map(|(ms, who)| format!("{who} ({ms:.1} ms)")).collect();
    let [first, last, held, commit, work] =
        [all.first_parts_us, all.last_parts_us, all.held_us, all.commit_us, all.work_us].map(per_round);
    vec![
        format!(
            "round ms {first:.1} first parts, {last:.1} last, {held:.1} held, {commit:.1} commit; {work:.1} work"
        ),
        format!("slowest  {}", named.join(", ")),
    ]
}

fn mean_ms(sum_us: u64, count: u64) -> f64 {
    sum_us as f64 / count.max(1) as f64 / 1e3
}
