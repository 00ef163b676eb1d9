//! One host of a large job keeps within its share of a round, as the shard counts it.

use embank_cache::{CacheConfig, Call, Control, Gradients, Outcome};
use embank_rows::{Format, TableId};
use embank_wire::{Claim, Error, Generation, History, MAX_ROUND_ENTRY_BYTES, RequestBody, TableInfo};

use crate::rig::{Message, Rig, TABLE, batch, fixed, shard_of, tally};

fn host_of(hosts: u32) -> Rig {
    Rig::in_job_of(
        hosts,
        true,
        fixed(4, 4),
        CacheConfig { wire: Some(Format::F32), ..CacheConfig::default() },
    )
}

fn open(rig: &mut Rig, id: u32) -> Result<Outcome, Error> {
    let table = TableInfo { id: TableId(id), ..rig.table.clone() };
    rig.call(0, Call::Control(Control::Open { table, history: History(0) })).unwrap()
}

#[test]
fn what_surrounds_the_rows_of_many_tables_counts_against_a_hosts_share() {
    const HOSTS: u32 = 500;
    let (mut rig, ids) = (host_of(HOSTS), batch([7]));
    // Nor would they answer a host that has such tables open.
    rig.call(0, Control::Claim(vec![(TABLE, Claim::Settled(Generation(0)))]).into()).unwrap().unwrap();
    let gradients = (2..3000).map(|id| {
        let Ok(Outcome::Opened(handle)) = open(&mut rig, id) else { panic!("not opened") };
        // The shards do not know these tables, and could not name their generations.
        rig.call(0, Call::Control(Control::Claim(vec![(handle, Claim::Settled(Generation(0)))])))
            .unwrap()
            .unwrap();
        Gradients::new(handle, ids.clone(), tally(0, &ids), 1.0 / id as f32).unwrap()
    });
    let step = Call::Step(gradients.collect());
    rig.holds_pushes = true;
    rig.call(0, step).unwrap().unwrap();

    let to_its_shard = rig.network.iter().filter(|packet| packet.shard == shard_of(ids.distinct()[0]));
    let parts = Vec::from_iter(to_its_shard.filter_map(|packet| match &packet.message {
        Message::Request(RequestBody::Push(push, _)) => Some(push.max_bytes()),
        _ => None,
    }));
    let (bytes, share) = (parts.iter().sum::<usize>(), MAX_ROUND_ENTRY_BYTES / HOSTS as usize);
    assert!(parts.len() == 2 && (share * 9 / 10..=share).contains(&bytes), "{parts:?} of {share}");
    assert_eq!(rig.workers[0].group.all_stats().map(|it| it.oversized_rounds).sum::<u64>(), 1);
}

#[test]
fn a_job_whose_rates_alone_would_not_fit_in_a_round_is_refused_before_its_first_step() {
    let mut rig = host_of(5000);
    let refusal = (2..4096).find_map(|id| open(&mut rig, id).err()).expect("all tables were opened");
    assert!(refusal.to_string().contains("5000 hosts has room for at most 480 tables"), "{refusal}");
}
