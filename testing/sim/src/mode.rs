//! The kinds of random run: each is a way to draw a plan, an attack on it, and what is compared afterwards.

use std::panic::catch_unwind;
use std::time::Duration;

use embank_placement::ClusterSettings;
use embank_rows::mix;
use embank_wire::{Retention, ThirdRole};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::env::{Counters, count};
use crate::plan::{Objections, Plan, Trace, Training};
use crate::world::World;
use crate::{half_broken, nemesis, old_map, operator, retention};

/// A prime, so that it has nothing to do with how those models go by the seed.
const MODELS_OF_WINDOWS: u64 = 23;

/// What a random run simulates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// Clients that share tables, and have declared no job.
    Undeclared,
    /// Jobs of one host each, whose trainers share a cache and sometimes die.
    OneHostJobs,
    /// Either of those, on the compact wire.
    Compact,
    /// One solo job, which must train as one plain process would.
    Exact,
    /// A synchronous job, which must give the bits of a calm run, and without leases those of one plain process.
    Repeatable,
    /// A synchronous job whose trainers flush and die, whose hosts die and leave, and which is started again.
    Restarts,
    /// A free-running job whose hosts die and return.
    FreeRunning,
    /// Any kind of job under weight decay or FTRL. It is judged as in `exact`, `repeatable` or `free-running`.
    Penalties,
    /// Any kind of job, while its tables are dropped, restored or given other bounds.
    TableChanges,
    /// Undeclared clients, while rows of another table are removed and come back.
    Removals,
    /// Undeclared clients, while another table is saved and rolled back, and a reader follows it.
    RollBacks,
    /// Any kind of job, while rows of its last table are removed too.
    RemovalsInUse,
    /// The same, while all of its tables admit, expire and evict rows, under limits that change, and are checkpointed.
    Retention,
    /// A synchronous job whose tables have a `min_count`, which must give the bits of a calm run.
    Admission,
    /// Each run ends with a power cut, after which the map's store is empty or holds an old map.
    OldMap,
    /// The servers have too little memory for most copies.
    LittleMemory,
    /// An operator accepts losses while servers start, brings back a former holder, and has old calls arrive again.
    Operator,
    /// As `retention`, but tables get theirs late and lose it again, also while their shards are out of service.
    LateRetention,
    /// As `old-map`, but the power goes after failovers whose maps no server has saved.
    LostEpochs,
    /// Any kind of job, while evaluators load its tables. It must not notice.
    Fences,
    /// As `repeatable`, `restarts` or `free-running`, beside another job, on shards with room for one open round.
    Rivals,
    /// Servers are drained and put back all the time, and faults strike at the last steps of the moves.
    Moves,
    /// Any kind of job on tables with a `ttl`, whose hosts pause, hang and are cut off.
    Watermarks,
    /// Any kind of job, while other processes load its tables and reset their state.
    Loads,
    /// As `repeatable`, `exact`, `restarts`, `free-running` or `table-changes`, with many tables that share blocks.
    ManyTables,
    /// As `repeatable`, `penalties`, `admission` or `restarts`, while trainers object to steps. Those must count as skipped.
    Objections,
    /// One server's disk or link is bad throughout, and other faults strike from when it is relieved.
    HalfBroken,
    /// A synchronous job that goes on with other hosts whenever some die, pause or are cut off. Some object to steps.
    Members,
    /// One of most other modes, on replicas with 5%, 25% or all of their rows in memory, whose disks read slowly, wrongly or not at all.
    Tier,
    /// As `repeatable` or a mode that loads, restores or removes rows, with weights that are stored in 16 bits.
    Int16,
    /// A job whose parts take several pushes, and whose rounds reach the backup in fragments. If it follows no script, some
    /// of its rounds are refused as too large.
    LargeRounds,
    /// One of the modes that attack servers, with three copies of each shard. Two disks may lose data at once.
    ThreeCopies,
    /// The same with an archive as the third holder. At the end each archive is loaded, and compared with the primary.
    Archives,
    /// As `objections`, with steps that count only once their trainers have confirmed them.
    Tentative,
    /// One of most modes that have a synchronous job, which enters and leaves windows. Its hot rows are held to a reference.
    Windows,
    /// A job whose gradients come in moods. Faults strike while its shards measure that, and suspend the slack.
    Moods,
}

impl Mode {
    /// Runs one seed. Returns what happened in it, or else what went wrong.
    pub fn run(self, seed: u64) -> Result<Counters, String> {
        self.run_traced(seed, Trace::Off)
    }

    /// The same, while printing what happens.
    pub fn run_traced(self, seed: u64, trace: Trace) -> Result<Counters, String> {
        let attempt = || self.attack_and_judge(Plan { trace, ..self.draw(seed) });
        catch_unwind(attempt).map_err(|panic| match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or("a panic").to_owned(),
        })
    }

    fn draw(self, seed: u64) -> Plan {
        use Training::{FreeRunning, OneHostJobs, Synchronous, Undeclared};
        let one_of = |kinds: &[Training]| kinds[mix(seed) as usize % kinds.len()];
        match self {
            Self::Undeclared
            | Self::Removals
            | Self::OldMap
            | Self::LostEpochs
            | Self::LittleMemory
            | Self::Moves
            | Self::Operator => Plan::draw(seed),
            Self::OneHostJobs => Plan { training: OneHostJobs, ..Plan::draw(seed) },
            Self::RollBacks if seed % 2 == 1 => Plan::draw(seed).with_any_tier(),
            Self::RollBacks => Plan::draw(seed),
            Self::Compact => Plan::draw_compact(seed),
            Self::Exact => Plan::draw_scripted(seed, one_of(&[Undeclared, OneHostJobs])),
            Self::Repeatable => Plan::draw_scripted(seed, Synchronous),
            Self::Restarts => Plan::draw_job(seed, Synchronous),
            Self::FreeRunning => Plan::draw_job(seed, FreeRunning),
            Self::Penalties => {
                match one_of(&[Undeclared, OneHostJobs, Synchronous, Synchronous, FreeRunning]) {
                    FreeRunning => Plan::draw_job(seed, FreeRunning).with_penalties(),
                    training => Plan::draw_scripted(seed, training).with_penalties(),
                }
            }
            Self::TableChanges | Self::RemovalsInUse | Self::LateRetention | Self::Loads => {
                Plan::draw_job(seed, one_of(&[Undeclared, OneHostJobs, Synchronous, FreeRunning]))
            }
            Self::Fences => match one_of(&[Undeclared, OneHostJobs, Synchronous, FreeRunning]) {
                training if training == FreeRunning || seed.is_multiple_of(2) => {
                    Plan::draw_job(seed, training)
                }
                training => Plan::draw_scripted(seed, training),
            },
            Self::Retention => {
                let plan = Self::RemovalsInUse.draw(seed);
                Plan {
                    retention: retention::draw(plan.rows, &mut SmallRng::seed_from_u64(mix(seed))),
                    ..plan
                }
            }
            Self::Rivals => {
                let like = [Self::Repeatable, Self::Repeatable, Self::Restarts, Self::FreeRunning];
                let mut plan = like[mix(seed) as usize % like.len()].draw(seed);
                plan.replica.open_rounds_bytes = 0;
                plan
            }
            Self::HalfBroken => {
                let mut plan = [Self::Undeclared, Self::Repeatable][mix(seed) as usize % 2].draw(seed);
                let (servers, shards) = (plan.settings.initial_servers.max(3), plan.settings.shards.max(3));
                plan.settings = ClusterSettings {
                    durability: plan.settings.durability,
                    ..ClusterSettings::new(shards, servers)
                };
                plan
            }
            Self::Members => Plan {
                has_launcher: true,
                host_timeout: [None, Some(100), Some(1000)][seed as usize % 3].map(Duration::from_millis),
                objections: if seed % 4 == 3 { Objections::Raised } else { Objections::Never },
                ..Self::Restarts.draw(seed)
            },
            Self::Tier => Self::model_of_tier(seed).draw(seed).with_any_tier(),
            Self::ThreeCopies => {
                Self::model_of_three_copies(seed).draw(seed).with_third_holder(ThirdRole::Copy)
            }
            Self::Archives => Self::ThreeCopies.draw(seed).with_third_holder(ThirdRole::Archive),
            Self::Windows => Self::draw_in_windows(seed),
            Self::Moods => match (self.model(seed).draw(seed), mix(!seed) % 8) {
                (plan, 0) => plan.with_moods().with_any_tier(),
                (plan, 1) => plan.with_int16().with_moods(),
                (plan, 2) => plan.with_large_rounds().with_moods(),
                (plan, _) => plan.with_moods(),
            },
            Self::Watermarks => Self::Loads.draw(seed).with_ttl(),
            Self::ManyTables => self.model(seed).draw(seed).with_many_tables(),
            Self::LargeRounds => self.model(seed).draw(seed).with_large_rounds(),
            Self::Int16 if seed % 3 == 2 => self.model(seed).draw(seed).with_int16().with_any_tier(),
            Self::Int16 => self.model(seed).draw(seed).with_int16(),
            Self::Objections => {
                let like =
                    [Self::Repeatable, Self::Repeatable, Self::Penalties, Self::Admission, Self::Restarts];
                let plan = like[seed as usize % like.len()].draw(seed);
                let has_verdicts = matches!(plan.training, Synchronous | OneHostJobs);
                Plan { objections: if has_verdicts { Objections::Raised } else { Objections::Never }, ..plan }
            }
            Self::Tentative => Plan { has_tentative_steps: true, ..Self::Objections.draw(seed) },
            Self::Admission => {
                let retention = Retention { min_count: Some(2 << (mix(seed) % 4)), ..Retention::default() };
                Plan { retention, ..Plan::draw_scripted(seed, Synchronous) }
            }
        }
    }

    /// The mode that this one varies, or else itself.
    fn model(self, seed: u64) -> Self {
        let models: &[Self] = match self {
            Self::Int16 => &[
                Self::Repeatable,
                Self::Repeatable,
                Self::Repeatable,
                Self::Admission,
                Self::FreeRunning,
                Self::TableChanges,
                Self::Retention,
                Self::Loads,
            ],
            Self::LargeRounds => &[
                Self::Repeatable,
                Self::Repeatable,
                Self::Objections,
                Self::Restarts,
                Self::Restarts,
                Self::Members,
                Self::FreeRunning,
            ],
            Self::ManyTables => &[
                Self::Repeatable,
                Self::Repeatable,
                Self::Exact,
                Self::Restarts,
                Self::FreeRunning,
                Self::TableChanges,
            ],
            Self::Moods => &[
                Self::Repeatable,
                Self::Repeatable,
                Self::Admission,
                Self::Objections,
                Self::Restarts,
                Self::Repeatable,
                Self::Repeatable,
            ],
            _ => return self,
        };
        models[seed as usize % models.len()]
    }

    fn model_of_tier(seed: u64) -> Self {
        use Mode::*;
        #[rustfmt::skip]
        let models = [
            Repeatable, Repeatable, Undeclared, Exact, FreeRunning, Restarts, Retention, Retention, RemovalsInUse,
            Admission, TableChanges, ManyTables, Loads, Moves, RollBacks,
        ];
        models[mix(mix(seed)) as usize % models.len()]
    }

    fn model_of_three_copies(seed: u64) -> Self {
        use Mode::*;
        #[rustfmt::skip]
        let models = [
            Undeclared, Undeclared, Undeclared, Undeclared, Repeatable, Repeatable, Moves, Moves, Tier, Tier,
            LittleMemory, HalfBroken, Operator, OldMap, LostEpochs, LateRetention, LargeRounds,
        ];
        models[mix(!seed) as usize % models.len()]
    }

    fn model_of_windows(seed: u64) -> Self {
        use Mode::*;
        #[rustfmt::skip]
        let models: [Self; MODELS_OF_WINDOWS as usize] = [
            Repeatable, Restarts, Repeatable, Members, Objections, Repeatable, Restarts, Watermarks, Admission, Tier,
            LargeRounds, Retention, Repeatable, Members, Objections, ManyTables, Int16, Loads, RemovalsInUse,
            TableChanges, Rivals, Fences, LargeRounds,
        ];
        models[(seed % MODELS_OF_WINDOWS) as usize]
    }

    fn draw_in_windows(seed: u64) -> Plan {
        // Some models draw other kinds of job too. Then another seed of the same model is tried.
        let seeds = (0..1000).map(|turn| seed + turn * MODELS_OF_WINDOWS * 1_000_000_007);
        let mut plans = seeds.map(|seed| Self::model_of_windows(seed).draw(seed));
        let mut plan =
            plans.find(|it| it.training == Training::Synchronous).expect("each model has such jobs");
        plan = plan.with_windows();
        let may_get_min_count = match Self::model_of_windows(seed) {
            Self::Tier => Self::model_of_tier(plan.seed) == Self::Retention,
            model => model.model(plan.seed) == Self::Retention,
        };
        plan.windows.iter_mut().for_each(|it| it.counts &= !may_get_min_count);
        match (Self::model_of_windows(seed), mix(seed) % 12) {
            (Self::Repeatable, 0) => plan.with_ramp(false),
            (Self::Repeatable, 1) => plan.with_ramp(true),
            _ => plan,
        }
    }

    fn attack_and_judge(self, plan: Plan) -> Counters {
        if self == Self::Windows {
            return Self::model_of_windows(plan.seed).attack_and_judge(plan);
        }
        if matches!(self, Self::ThreeCopies | Self::Archives) {
            return Self::model_of_three_copies(plan.seed).attack_and_judge(plan);
        }
        if self == Self::Tier {
            return Self::model_of_tier(plan.seed).attack_and_judge(plan);
        }
        let mut world = World::new(plan.clone());
        let tables = world.map().catalog.tables.clone();
        let has_ramp = plan.windows.is_some_and(|it| !it.skips_ramp);
        if has_ramp || plan.has_moods {
            let steps = if has_ramp { 500 } else { 100 } * u64::from(plan.trainers(0));
            world.run_until(Duration::from_secs(600), |world| world.steps()[0] > steps);
        }
        match self.model(plan.seed) {
            Self::TableChanges => nemesis::attack_with_table_changes(&mut world),
            Self::Removals => nemesis::attack_with_removals(&mut world, false),
            Self::RollBacks => nemesis::attack_with_roll_backs(&mut world),
            Self::RemovalsInUse => nemesis::attack_with_removals(&mut world, true),
            Self::Retention => nemesis::attack_with_retention(&mut world),
            Self::LateRetention => nemesis::attack_with_late_retention(&mut world),
            Self::OldMap => old_map::attack(&mut world),
            Self::LostEpochs => old_map::attack_unsaved_epochs(&mut world),
            Self::LittleMemory => nemesis::attack_with_little_memory(&mut world),
            Self::Fences => nemesis::attack_with_fences(&mut world),
            Self::Operator => operator::attack(&mut world),
            Self::Rivals => nemesis::attack_with_rival(&mut world),
            Self::Moves => nemesis::attack_moves(&mut world),
            Self::Watermarks => nemesis::attack_watermarks(&mut world),
            Self::Loads => nemesis::attack_with_loads(&mut world),
            Self::HalfBroken => half_broken::attack(&mut world),
            Self::Members => nemesis::attack_members(&mut world),
            _ => nemesis::attack(&mut world),
        }
        let (mut counters, transcript) = world.finish_with_transcript();
        let has_all = ["reads held up", "reads failed", "reads spoilt"].map(|it| counters.contains_key(it));
        count(&mut counters, "runs with slow, failed and damaged reads", (has_all == [true; 3]).into());
        if plan.script.is_none() {
            return counters;
        }
        if plan.has_rounds() {
            transcript.compare(&World::new(plan.calmed()).finish_with_transcript().1);
            counters.insert("runs compared with a calm one to the end", (!transcript.is_cut).into());
        }
        for table in tables.iter().filter(|_| !transcript.is_cut) {
            transcript.hot.check(&transcript, table, &plan, &mut counters);
        }
        let is_exact = |table: &&_| !plan.has_rounds() || (plan.is_lossless() && plan.is_exact(table));
        for table in tables.iter().filter(is_exact).filter(|table| table.retention.keeps_all()) {
            transcript.compare_with_plain_training(table);
            *counters.entry("tables compared with plain training").or_default() += 1;
        }
        for event in ["foreign writes noticed", "unrepeatable events", "updates lost"] {
            assert!(transcript.is_cut || !counters.contains_key(event), "false alarm: {event}");
        }
        counters
    }
}
