//! The reference for model quality: no servers and no staleness. Each round joins the batches that
//! the workers would have drawn, and takes one optimizer step for each row on the joint gradient.

use std::sync::mpsc;

use anyhow::{Result, ensure};
use embank_node::host;
use embank_rows::Batch;

use crate::collector::bar;
use crate::job::{Job, WorkerFault};
use crate::local_table::LocalTable;
use crate::model::{Input, Model};
use crate::protocol::{Cpu, Step};
use crate::record::{Record, Totals};
use crate::report::Report;
use crate::update_counts::UpdateCounter;
use crate::usage;
use crate::verify::{self, Check};
use crate::workload::{Reader, Samples};

pub(crate) fn run(job: &Job) -> Result<Report> {
    let Job { training, workload, .. } = job;
    ensure!(workload.open(Reader::Worker(0))?.is_labelled(), "--peer synchronous needs a labelled workload");
    ensure!(training.seconds.is_none(), "--peer synchronous needs --steps or --samples, not --seconds");
    ensure!(
        job.fault(training.workers - 1) == WorkerFault::Healthy,
        "--peer synchronous has no workers to fail"
    );

    let steps_of = |index| anyhow::Ok(job.steps(workload.open(Reader::Worker(index))?.length()));
    let steps = (0..training.workers).try_fold(None, |most, index| steps_of(index).map(|it| it.max(most)))?;
    let mut update_counter = UpdateCounter::new(1);
    let mut table = LocalTable::new(job.spec());
    let mut record = Record::new(&[0], Totals::default());
    let mut model = Model::new(job.table.dim, 0);
    std::thread::scope(|scope| {
        let (sender, rounds) = mpsc::sync_channel(1);
        let drawing = scope.spawn(|| draw_rounds(job, sender));
        for (round, (samples, batch)) in (0..).zip(rounds) {
            let Samples { labels, width, .. } = &samples;
            let input = Input { values: &table.read(&batch), inverse: batch.inverse(), width: *width };
            let mut gradients = vec![0.0; input.values.len()];
            let loss = model.gradients(input, labels, &mut gradients);
            table.lr = job.lr_at(round, steps);
            update_counter.count(batch.distinct(), round as u32 + 1);
            table.step(&batch, &gradients);

            let distinct = batch.distinct().len() as u64;
            record.updates_acknowledged += distinct;
            *record.counters.entry("distinct_rows".to_owned()).or_default() += distinct;
            *record.counters.entry("lookups".to_owned()).or_default() += samples.ids.len() as u64;
            let cpu = Cpu { process_s: host::cpu_seconds(), model_s: host::cpu_seconds() };
            let step = Step {
                samples: samples.count() as u32,
                loss: Some(loss),
                is_measured: true,
                ..Step::default()
            };
            record.add_steps(0, true, &[step], cpu);
        }
        drawing.join().expect("drawing samples does not panic")
    })?;
    record.close_window(Totals::default());
    record.worker_peak_memory_bytes = usage::peak_memory("self");

    let score = verify::score(job, job.final_clock(record.samples), |batch| Ok(table.read(batch)))?;
    let check = Check::of_totals(&record, table.updates());
    let digest = verify::digest(&update_counter.ids(), |batch| Ok(table.read(batch)))?;
    Ok(Report { digest, score, ..Report::of(record, check) })
}

fn draw_rounds(job: &Job, rounds: mpsc::SyncSender<(Samples, Batch)>) -> Result<()> {
    let open = |index| {
        job.workload.open(Reader::Worker(index)).map(|stream| (job.schedule(index, stream.length()), stream))
    };
    let mut workers = (0..job.training.workers).map(open).collect::<Result<Vec<_>>>()?;
    let bar = bar("training", job.steps(workers[0].1.length()).unwrap_or_default());
    for step in 0.. {
        let mut joint = Samples::default();
        for (schedule, stream) in workers.iter_mut().filter(|(schedule, _)| schedule.has_step(step)) {
            let samples = stream.take(job.training.batch as usize, schedule.clock(step))?;
            ensure!(
                joint.ids.is_empty() || joint.width == samples.width,
                "the workers' samples differ in width"
            );
            joint.ids.extend(samples.ids);
            joint.labels.extend(samples.labels);
            joint.width = samples.width;
        }
        let batch = joint.batch();
        if joint.ids.is_empty() || rounds.send((joint, batch)).is_err() {
            break;
        }
        bar.inc(1);
    }
    Ok(())
}
