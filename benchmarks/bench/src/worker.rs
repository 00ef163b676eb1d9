//! One worker process: prefetch, look up, compute, update, and tell the collector how long it took.

use std::collections::VecDeque;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use embank_link::Security;
use embank_node::host;
use embank_rows::{Batch, RowId};
use hashbrown::HashMap;
use rustix::process::{Signal, getpid, kill_process};

use crate::all_reduce::{Listening, SharedAllReduce};
use crate::collector_link::CollectorLink;
use crate::free_rows::FreeRows;
use crate::handover::{Handover, machine_time};
use crate::host_barrier::HostBarrier;
use crate::interface::{Store, Window};
use crate::job::{Job, Schedule, WorkerFault};
use crate::model::{Input, Model};
use crate::protocol::{
    Counters, Cpu, Examination, FromWorker, Outcome, Progress, Step, ToWorker, UNREPEATABLE_EVENTS,
};
use crate::update_counts::UpdateCounter;
use crate::workload::{Reader, Samples, Stream};
use crate::{processes, usage, verify};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The counters that leave out the drain, as time and CPU do.
const TRAFFIC: [&str; 5] = ["requests", "frames_sent", "frames_received", "bytes_sent", "bytes_received"];
const FILL_BATCH_ROWS: usize = 16_384;

/// Plays one worker's part in the run of the collector at `address`, against the store that `open`
/// makes for the job and the worker's index.
pub fn work<S: Store>(
    address: &str,
    security: &Security,
    open: impl Fn(&Job, u32) -> Result<S>,
) -> Result<()> {
    work_with_all_reduce(address, security, |job, index, _| open(job, index))
}

/// The same for a store that takes the job's all-reduce, if that has one.
pub(crate) fn work_with_all_reduce<S: Store>(
    address: &str,
    security: &Security,
    open: impl Fn(&Job, u32, Option<SharedAllReduce>) -> Result<S>,
) -> Result<()> {
    processes::end_with_parent();
    let mut link = CollectorLink::connect(address, security)?;
    link.send(&FromWorker::Joined { host: processes::host_name() })?;
    let ToWorker::Assign { job, index } = link.receive()? else { bail!("the collector assigned no job") };
    // This outlives the report of a failure. Otherwise a peer could report first, and say only that this one has gone.
    let all_reduce =
        job.has_all_reduce().then(|| join_all_reduce(&job, index, address, &mut link)).transpose()?;
    let result = Worker::new(&job, index, &mut link, all_reduce.clone()).and_then(|mut worker| {
        if job.training.free_rows {
            return worker.train(&mut FreeRows::new(&job, all_reduce.clone()));
        }
        if job.table.fill {
            worker.fill(&mut open(&job.for_filling(index), 0, None)?)?;
        }
        let mut store = open(&job, index, all_reduce.clone())?;
        worker.train(&mut store)?;
        if job.is_examiner(index) {
            worker.examine(&mut store)?;
        }
        Ok(())
    });
    // The collector says it once. It is only this worker's to say if the collector cannot hear it.
    result.or_else(|error| link.send(&FromWorker::Failed(format!("{error:#}"))).map_err(|_| error))
}

fn join_all_reduce(
    job: &Job,
    index: u32,
    collector: &str,
    link: &mut CollectorLink,
) -> Result<SharedAllReduce> {
    let listening = Listening::new(&job.name, index, collector)?;
    let answer = link.ask(&FromWorker::Listening(listening.address()?))?;
    let ToWorker::Peers(addresses) = answer else { bail!("the collector said {answer:?}") };
    Ok(Arc::new(listening.connect(&job.workers_by_cache(), &addresses)?.into()))
}

struct Worker<'a> {
    job: &'a Job,
    index: u32,
    schedule: Schedule,
    link: &'a mut CollectorLink,
    host_barrier: Option<HostBarrier>,
    all_reduce: Option<SharedAllReduce>,
    stream: Box<dyn Stream>,
    model: Model,
    /// The step under way, and those that have been prefetched.
    queue: VecDeque<(Samples, Arc<Batch>)>,
    drawn: u64,
    /// When the latest update began.
    handed_over_at: Option<Duration>,
    update_counter: UpdateCounter,
    updates: u64,
    /// With `--drop-cold-updates`: how many steps of this worker have used each row.
    uses: HashMap<RowId, u32>,
    /// What the worker counts itself, so that it means the same for every store.
    counters: Counters,
    model_cpu_s: f64,
}

impl<'a> Worker<'a> {
    fn new(
        job: &'a Job,
        index: u32,
        link: &'a mut CollectorLink,
        all_reduce: Option<SharedAllReduce>,
    ) -> Result<Self> {
        let stream = job.workload.open(Reader::Worker(index))?;
        Ok(Self {
            job,
            index,
            schedule: job.schedule(index, stream.length()),
            link,
            host_barrier: job.host_barrier(index)?,
            all_reduce,
            stream,
            model: Model::new(job.table.dim, index.into()),
            queue: VecDeque::new(),
            drawn: 0,
            handed_over_at: None,
            update_counter: UpdateCounter::new(job.training.workers),
            updates: 0,
            uses: HashMap::new(),
            counters: Counters::new(),
            model_cpu_s: 0.0,
        })
    }

    /// Writes this worker's share of the workload's rows.
    fn fill(&mut self, store: &mut impl Store) -> Result<()> {
        let mut ids = self.job.workload.share_of_ids(self.index, self.job.training.workers)?.peekable();
        while ids.peek().is_some() {
            let batch = Arc::new(Batch::new(&ids.by_ref().take(FILL_BATCH_ROWS).collect::<Vec<RowId>>()));
            store.update(&batch, self.model.noise(batch.distinct().len()), self.job.spec().optimizer.lr())?;
            store.drain()?;
            self.count_updates(&batch, 0);
            self.link.send(&FromWorker::Filled(batch.distinct().len() as u64))?;
        }
        Ok(())
    }

    fn train(&mut self, store: &mut impl Store) -> Result<()> {
        let ready = FromWorker::Ready { steps: self.schedule.steps };
        let ToWorker::Start { steps: all_steps } = self.link.ask(&ready)? else {
            bail!("the run did not start")
        };
        let (started, first_cpu_s) = (Instant::now(), cpu_seconds(store));
        self.start_queue(store)?;
        let (mut done, mut share_done, mut steps, mut last_reported) = (0, 0.0, Vec::new(), started);
        let mut at_warmup = self.schedule.is_warm(0, 0.0).then(Counters::new);
        let mut is_due = matches!(self.schedule.fault, WorkerFault::Paused | WorkerFault::Killed);
        while share_done < 1.0 {
            let is_measured = at_warmup.is_some();
            share_done = self.schedule.progress(done + 1, started.elapsed());
            let step = self.step(store, self.job.lr_at(done, all_steps), &mut share_done)?;
            steps.push(Step { is_measured, ..step });
            done += 1;

            let is_warm = self.schedule.is_warm(done, share_done);
            if is_warm && !is_measured {
                // The peer's queue of pushes from the warm-up is not measured.
                if self.job.peer.is_some() {
                    store.drain()?;
                }
                at_warmup = Some(self.counters(store)?);
            }
            let fault_now = is_due && share_done >= self.job.faults.faults_at;
            if last_reported.elapsed() >= PROGRESS_INTERVAL
                || is_warm != is_measured
                || fault_now
                || share_done >= 1.0
            {
                let cpu = Cpu { process_s: cpu_seconds(store) - first_cpu_s, model_s: self.model_cpu_s };
                let steps = std::mem::take(&mut steps);
                self.link.send(&FromWorker::Progress(Progress { steps, share_done, is_warm, cpu }))?;
                last_reported = Instant::now();
            }
            if fault_now && self.schedule.fault == WorkerFault::Killed {
                self.report(store, at_warmup.as_ref(), false)?;
                kill_process(getpid(), Signal::KILL)?;
            } else if fault_now {
                stop_for(self.job.faults.pause_seconds)?;
                is_due = false;
            }
        }

        (done..all_steps.unwrap_or(done)).try_for_each(|_| store.skip_step())?;
        // The peer's queue of pushes belongs to the steps that were measured.
        if self.job.peer.is_some() {
            store.drain()?;
        }
        let (before, process_s) = (store.counters()?, cpu_seconds(store) - first_cpu_s);
        let cpu = Cpu { process_s, model_s: self.model_cpu_s };
        self.link.send(&FromWorker::Progress(Progress { steps, share_done, is_warm: true, cpu }))?;
        self.link.send(&FromWorker::Draining)?;
        store.drain()?;
        let pushed = |counters: &Counters| counters.get("rows_pushed").copied().unwrap_or_default();
        self.counters.insert("rows_flushed".to_owned(), pushed(&store.counters()?) - pushed(&before));
        self.counters.extend(before.into_iter().filter(|(name, _)| TRAFFIC.contains(&name.as_str())));
        self.report(store, at_warmup.as_ref(), true)
    }

    /// Once every worker has flushed, checks and scores the table for the collector.
    fn examine(&mut self, store: &mut impl Store) -> Result<()> {
        let ToWorker::Examine { clock } = self.link.receive()? else { bail!("the run was not over") };
        let score = verify::score(self.job, clock, |batch| store.read_values(batch))?;
        let digest = verify::digest(&self.update_counter.ids(), |batch| store.read_values(batch))?;
        self.link.send(&FromWorker::Examined(Examination {
            updates_applied: store.updates_applied()?,
            digest,
            score,
        }))
    }

    /// Draws the first steps and prefetches them, all but the newest: the first step does that.
    fn start_queue(&mut self, store: &mut impl Store) -> Result<()> {
        for steps_ahead in 0..self.job.cache.prefetch {
            if let Some(batch) = self.draw()? {
                store.prefetch(&batch, steps_ahead as u32)?;
            }
        }
        self.draw().map(drop)
    }

    /// The order is that of a training loop over a prefetching loader. `share_done` counts this step, and the
    /// collector may correct it.
    fn step(&mut self, store: &mut impl Store, lr: f32, share_done: &mut f64) -> Result<Step> {
        let Job { training, cache, .. } = self.job;
        let moved_before = training.per_step.then(|| store.moved());
        let mut wait = Duration::ZERO;
        if let Some((_, ahead)) = self.queue.get(cache.prefetch).filter(|_| cache.prefetch > 0) {
            timed(&mut wait, || store.prefetch(ahead, cache.prefetch as u32))?;
        }
        let (samples, batch) = self.queue.pop_front().context("a step has no batch")?;
        let mut lookup = Duration::ZERO;
        let mut gradients = store.buffer(batch.distinct().len() * self.job.table.dim)?;
        let values = timed(&mut lookup, || store.lookup(&batch))?;
        let handover = self.handed_over_at.map(|began| Handover { began, ended: machine_time() });
        self.draw()?;

        let cpu_before = usage::thread_cpu_s();
        let loss = if self.stream.is_labelled() {
            let input = Input { values, inverse: batch.inverse(), width: samples.width };
            let loss = self.model.gradients(input, &samples.labels, &mut gradients);
            if let Some(cold_uses) = training.drop_cold_updates {
                for (&id, gradient) in
                    batch.distinct().iter().zip(gradients.chunks_exact_mut(self.job.table.dim))
                {
                    if *self.uses.entry(id).and_modify(|uses| *uses += 1).or_insert(1) <= cold_uses {
                        gradient.fill(0.0);
                    }
                }
            }
            Some(loss)
        } else {
            None
        };
        self.model_cpu_s += usage::thread_cpu_s() - cpu_before;
        // This is the store's cost and not the model's. The PyTorch layer pays it in its backward pass too.
        match loss {
            Some(_) => embank_rows::check_gradients(&gradients)?,
            None => embank_rows::copy_gradients(self.model.noise(batch.distinct().len()), &mut gradients)?,
        }
        std::thread::sleep(training.step_ms);
        let window = store.window();
        self.count_step(&samples, &batch, window.as_ref());
        // Where the clock ends the run, only the collector can say which step is the last.
        let meets_in_store = window.is_some() && training.seconds.is_none();
        if (self.job.meets_others(self.index) && !meets_in_store) || self.schedule.fault == WorkerFault::Slow
        {
            timed(&mut wait, || self.meet_others(share_done))?;
        }
        self.handed_over_at = Some(machine_time());
        timed(&mut wait, || store.update_in_place(&batch, gradients, lr))?;
        if !training.free_rows {
            self.count_updates(&batch, self.counters["steps"] as u32);
        }

        let microseconds = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        Ok(Step {
            samples: samples.count() as u32,
            loss,
            wait_us: microseconds(wait + lookup),
            lookup_us: microseconds(lookup),
            handover,
            is_measured: false,
            moved: moved_before.map(|before| store.moved().combine(&before, u64::saturating_sub)),
        })
    }

    fn meet_others(&mut self, share_done: &mut f64) -> Result<()> {
        let mut ask_collector = || {
            let answer = self.link.ask(&FromWorker::Waiting(*share_done))?;
            let ToWorker::Go { share_done: agreed } = answer else { bail!("the collector said {answer:?}") };
            *share_done = agreed;
            Ok(())
        };
        match &mut self.host_barrier {
            Some(barrier) => barrier.meet(ask_collector),
            None => ask_collector(),
        }
    }

    /// Adds a batch to the queue, unless the run ends before it.
    fn draw(&mut self) -> Result<Option<Arc<Batch>>> {
        if !self.schedule.has_step(self.drawn) {
            return Ok(None);
        }
        let cpu_before = usage::thread_cpu_s();
        let samples = self.stream.take(self.job.training.batch as usize, self.schedule.clock(self.drawn))?;
        self.model_cpu_s += usage::thread_cpu_s() - cpu_before;
        let batch = Arc::new(samples.batch());
        self.queue.push_back((samples, batch.clone()));
        self.drawn += 1;
        Ok(Some(batch))
    }

    fn count_step(&mut self, samples: &Samples, batch: &Batch, window: Option<&Window>) {
        let mut add = |name: &str, count| *self.counters.entry(name.to_owned()).or_default() += count;
        add("steps", 1);
        add("lookups", samples.ids.len() as u64);
        add("distinct_rows", batch.distinct().len() as u64);
        if let Some(&Window { stride, hot_rows, lag_percent }) = window {
            add("steps_in_windows", 1);
            add(&format!("steps_at_stride_{stride}"), 1);
            add("hot_row_steps", hot_rows);
            add("lag_percent_steps", lag_percent);
        }
    }

    fn count_updates(&mut self, batch: &Batch, step: u32) {
        self.update_counter.count(batch.distinct(), step);
        self.updates += batch.distinct().len() as u64;
    }

    fn counters(&self, store: &impl Store) -> Result<Counters> {
        let all_reduce =
            self.all_reduce.as_ref().map(|it| ("all_reduce_bytes".to_owned(), it.lock().bytes_sent()));
        Ok(store.counters()?.into_iter().chain(self.counters.clone()).chain(all_reduce).collect())
    }

    fn report(&mut self, store: &impl Store, at_warmup: Option<&Counters>, flushed: bool) -> Result<()> {
        let mut counters = self.counters(store)?;
        for (name, count) in &mut counters {
            if name == UNREPEATABLE_EVENTS {
                continue;
            }
            *count = at_warmup.map_or(0, |before| count.saturating_sub(*before.get(name).unwrap_or(&0)));
        }
        let (updates, update_counts, peak_memory_bytes) =
            (self.updates, self.update_counter.counts(), usage::peak_memory("self"));
        self.link.send(&FromWorker::Done(Outcome {
            counters,
            updates,
            flushed,
            update_counts,
            peak_memory_bytes,
        }))
    }
}

fn cpu_seconds(store: &impl Store) -> f64 {
    host::cpu_seconds() + store.agent_cpu_s()
}

fn timed<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = call();
    *total += started.elapsed();
    result
}

/// Stops every thread of this process, as a debugger or a swapping machine would.
fn stop_for(pause: Duration) -> Result<()> {
    let script = format!("kill -STOP $PPID; sleep {}; kill -CONT $PPID", pause.as_secs_f64());
    Command::new("sh").args(["-c", &script]).status()?;
    Ok(())
}
