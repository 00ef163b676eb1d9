//! Deliberate bugs that can be switched on, because a checker is trusted only once it has caught one.
//!
//! Each bug is one [`planted!`] line beside the correct code, and deleting every such line leaves the correct
//! program, which `make unplanted` proves. A bug that needs more code keeps it in its crate's `planted_bugs.rs`.
//!
//! Without the `enabled` feature, which no shipped build has, the bugs compile to nothing. With it, a test
//! switches one on for its own thread with `with`, or for whole processes with `EMBANK_PLANTED=name`.

#[cfg(feature = "enabled")]
mod switch;

#[cfg(feature = "enabled")]
pub use switch::{from_environment, with};

/// Plants a bug. The line does nothing unless that [`Bug`] is switched on.
///
/// ```
/// # use embank_planted::planted;
/// fn may_read(has_lease: bool, is_deposed: bool) -> bool {
///     planted!(Bug::NoFencing if has_lease, return true); // Runs a statement. The `if` is optional.
///     planted!(Bug::NoLease, let has_lease = true); // Replaces a variable, which need not be `mut`.
///     has_lease && !is_deposed
/// }
/// assert!(!may_read(false, false));
/// ```
#[macro_export]
macro_rules! planted {
    (Bug::$bug:ident, let $name:ident = $value:expr) => {
        let $name = if $crate::Bug::$bug.is_on() { $value } else { $name };
    };
    (Bug::$bug:ident $(if $condition:expr)?, $action:expr) => {
        if $crate::Bug::$bug.is_on() $(&& $condition)? {
            $action;
        }
    };
}

macro_rules! bugs {
    ($($(#[$doc:meta])* $bug:ident = $name:literal,)*) => {
        /// Every bug that is planted somewhere.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($(#[$doc])* $bug,)*
        }

        const NAMES: &[(Bug, &str)] = &[$((Bug::$bug, $name),)*];
    };
}

bugs! {
    /// A shard acknowledges some pushes without applying them.
    AcknowledgedButDropped = "acknowledged-but-dropped",
    /// A shard takes a push that names a generation below the enforced one.
    AdmitsOldGeneration = "admits-old-generation",
    /// A host in windows serves the next window's rows as soon as they have come.
    AnswerUsedOnArrival = "answer-used-on-arrival",
    /// A round goes on with first parts that were made before their hosts heard of an objection.
    AppliesObjectedPart = "applies-objected-part",
    /// A coordinator finds a server slow though only one partner waits for it.
    BlamesOnOnePartnersWord = "blames-on-one-partners-word",
    /// A shard tells a job of the job's own write as if it were someone else's.
    BlamesOwnWrite = "blames-own-write",
    /// A shard does not remember its deletions, so a late copy of one removes the rows again.
    BlindDeletion = "blind-deletion",
    /// A lane rounds a shard's rows as if they shared a block with those of its other shards.
    BlockSpansShards = "block-spans-shards",
    /// A checkpoint of changes names no removed rows, so a restore brings them back and does not notice.
    CheckpointKeepsRemovedRows = "checkpoint-keeps-removed-rows",
    /// A checkpoint leaves some rows out, and a restore does not notice.
    CheckpointMissesRows = "checkpoint-misses-rows",
    /// A coordinator chooses a new backup without regard to whether it could be dialled.
    ChoosesUndialledServer = "chooses-undialled-server",
    /// A job that leaves windows sends no moves for its last one.
    ClosingSendsNoMoves = "closing-sends-no-moves",
    /// A row that has just cooled is served from the cache, which lacks its last move.
    CooledRowServedAsRead = "cooled-row-served-as-read",
    /// A coordinator has no shard wait for a server that is restarting.
    CopiesDuringRestart = "copies-during-restart",
    /// A drained server goes on leading, so its shards are copied from it.
    CopiesFromDrainedServer = "copies-from-drained-server",
    /// Removing rows does not raise the table's clock, so caches go on serving them.
    CopyOutlivesRow = "copy-outlives-row",
    /// A host keeps its copies when its job's next term begins.
    CopyOutlivesTerm = "copy-outlives-term",
    /// A drain leaves the rows of every other step held.
    DrainLeavesRows = "drain-leaves-rows",
    /// A shard logs a drain's later steps before every host has come to them.
    DrainOutrunsHost = "drain-outruns-host",
    /// A coordinator places a blank map's shards without an operator's call.
    CreatesClusterUnasked = "creates-cluster-unasked",
    /// An expiry does not log its cutoff, so no acknowledgement shows it.
    CutNotLogged = "cut-not-logged",
    /// A host dates a step when its cache takes it, however long the call has waited.
    DatesStepWhenTaken = "dates-step-when-taken",
    /// A lookup that has waited for a while returns a row's initial value.
    DefaultRowOnTimeout = "default-row-on-timeout",
    /// An exporter leaves some changed rows out of its deltas.
    DeltaMissesRows = "delta-misses-rows",
    /// A walk over changed rows skips a block on disk unless all of its rows have changed.
    DeltaSkipsColdChanges = "delta-skips-cold-changes",
    /// Rows expire by the clock alone.
    ExpiryIgnoresWatermarks = "expiry-ignores-watermarks",
    /// A failover empties the workers' caches, so that they all read everything again.
    FailoverForgetsCopies = "failover-forgets-copies",
    /// A replica asks for an entry's cold rows only once it has applied the entry before.
    FetchesEntryByEntry = "fetches-entry-by-entry",
    /// A primary asks for the cold rows of a peek or a part only when its round is ready for them.
    FetchesOnlyWhenDue = "fetches-only-when-due",
    /// A cache sends all its old gradients at one moment, instead of spreading them out.
    FlushesInLockstep = "flushes-in-lockstep",
    /// A row that has changed since it was saved leaves memory without being written.
    ForgetsChangedRow = "forgets-changed-row",
    /// A table forgets that someone else wrote it before its last author.
    ForgetsForeignWrite = "forgets-foreign-write",
    /// A server starts without the map that it saved.
    ForgetsMap = "forgets-map",
    /// A holder on a full disk gives up the log that an absent server needs.
    GivesUpKeptLog = "gives-up-kept-log",
    /// Some pushes raise their rows' versions and leave the values as they were.
    HalfAppliedPush = "half-applied-push",
    /// A trainer goes on serving its hot rows after a drain.
    HotCopiesOutliveDrain = "hot-copies-outlive-drain",
    /// A hot copy is served although the cache has a later version of its row.
    HotCopyHidesNewerRow = "hot-copy-hides-newer-row",
    /// A row that turns hot goes on holding its sums, which its move then replaces.
    HotRowKeepsEarlierSums = "hot-row-keeps-earlier-sums",
    /// The cache's copy of a hot row lasts for its whole lease, and lacks the moves.
    HotRowKeepsItsCopy = "hot-row-keeps-its-copy",
    /// A hot copy's version counts a step that its shard has not acknowledged.
    HotVersionCountsOwnSteps = "hot-version-counts-own-steps",
    /// A host that has nothing to ask of a shard sends it no watermark.
    IdleHostIsSilent = "idle-host-is-silent",
    /// A cache serves a copy however far its table's clock has risen since it was read.
    IgnoresClock = "ignores-clock",
    /// A cache does not take the clock of a table that an answer lists as an exception.
    IgnoresException = "ignores-exception",
    /// A coordinator has rows copied to a server without asking whether they fit.
    IgnoresFreeSpace = "ignores-free-space",
    /// Updates in flight do not count towards the write bound.
    InFlightUncounted = "in-flight-uncounted",
    /// A joint step takes only the first trainer's gradient for a row that several have.
    JointStepDropsGradient = "joint-step-drops-gradient",
    /// A host accepts a trainer's part in a joint step without asking for room.
    JointStepIgnoresBound = "joint-step-ignores-bound",
    /// A coordinator finds a server slow without comparing it with its peers.
    JudgesServerAlone = "judges-server-alone",
    /// A follower compares its log with the primary's by length alone, and keeps entries that were never committed.
    KeepsUncommittedTail = "keeps-uncommitted-tail",
    /// A host keeps its copies when their shard cannot vouch for its position.
    KeepsUnvouchedCopies = "keeps-unvouched-copies",
    /// A late load of one restore lands in the table of the next.
    LateLoadReachesNextTwin = "late-load-reaches-next-twin",
    /// In windows, a row that nobody announced is read without waiting for the host's last part.
    LateReadSkipsRound = "late-read-skips-round",
    /// A lease in windows leaves no room for the window in which its sums are in flight.
    LeaseFillsWriteBound = "lease-fills-write-bound",
    /// All rows' leases of one length end in the same step.
    LeasesInPhase = "leases-in-phase",
    /// A row that a restore loads counts as unchanged, so the next delta lacks it.
    LoadedRowLooksUnchanged = "loaded-row-looks-unchanged",
    /// A host serves a trainer's next lookup before the joint step that it handed over is complete.
    LookupOvertakesStep = "lookup-overtakes-step",
    /// A table keeps its moment when its rows change.
    MomentOutlivesWrite = "moment-outlives-write",
    /// A shard stores a hot row's move as the whole row.
    MoveReplacesRow = "move-replaces-row",
    /// A window's moves count although a host has flushed some of their gradients.
    MovesCountAfterFlush = "moves-count-after-flush",
    /// A new primary does not wait for a writer until it has heard from it.
    NewPrimaryForgetsWriters = "new-primary-forgets-writers",
    /// A shard ignores a round's moves if a host's writer is new.
    NewWriterLosesMoves = "new-writer-loses-moves",
    /// A push that is sent again is applied again.
    NoDedup = "no-dedup",
    /// A replica acknowledges the log of a primary that has been deposed.
    NoFencing = "no-fencing",
    /// A primary answers reads without a lease.
    NoLease = "no-lease",
    /// A promoted backup does not wait for the lease that it granted to run out.
    NoLeaseWait = "no-lease-wait",
    /// A primary commits what only it has saved.
    NoWaitForBackup = "no-wait-for-backup",
    /// A primary commits without the learner that is about to become its backup.
    NoWaitForLearner = "no-wait-for-learner",
    /// A primary commits what only it and its backup have saved, though the shard has a third holder.
    NoWaitForThird = "no-wait-for-third",
    /// A server lets its replicas log a table that is not in its saved map.
    ObeysUnsavedCatalog = "obeys-unsaved-catalog",
    /// An answer does not list some table that has changed since the position that its host names.
    OmitsException = "omits-exception",
    /// A primary counts the time for which its shard was out of service towards the ages of its rows.
    OutageAgesRows = "outage-ages-rows",
    /// A host does not count an update that expiry has overtaken.
    OvertakenUntold = "overtaken-untold",
    /// A solo cache applies a gradient twice to its copy of a row that has a push in flight.
    OwnGradientTwice = "own-gradient-twice",
    /// A peek sees the last parts that happen to have come already.
    PeekSeesLastParts = "peek-sees-last-parts",
    /// A part that has come again as a plain push stays in its open round.
    PlainPushLeavesTwin = "plain-push-leaves-twin",
    /// A push names the latest generation that its host has heard of.
    PushNamesLatestGeneration = "push-names-latest-generation",
    /// A reader of deltas goes on serving the rows that they remove.
    ReaderKeepsRemovedRows = "reader-keeps-removed-rows",
    /// A shard gives a snapshot of a table that a restore is still filling.
    ReadsHalfLoadedTwin = "reads-half-loaded-twin",
    /// A cold row is read from the disk though its block is still waiting for room there.
    ReadsUnwrittenBlock = "reads-unwritten-block",
    /// A reader of versions answers with its newest rows, whichever version is asked for.
    ReaderMixesVersions = "reader-mixes-versions",
    /// A coordinator relieves every server that it finds slow, however many there are.
    RelievesAnyNumber = "relieves-any-number",
    /// A row that was removed reads as being at version 0 again.
    RemovedRowLosesVersion = "removed-row-loses-version",
    /// A shard saves no tombstones, so a restart brings removed rows back.
    RemovedRowReturns = "removed-row-returns",
    /// A copy that goes on after an interruption does not send again what was on its way.
    ResumesWithoutChunksInFlight = "resumes-without-chunks-in-flight",
    /// An extent or some of the log goes before the rows that were removed from it have tombstones.
    RowsGoBeforeTheirTombstones = "rows-go-before-their-tombstones",
    /// A salvage takes a row from an extent although a tombstone has made it void.
    SalvageIgnoresTombstones = "salvage-ignores-tombstones",
    /// No row leaves memory until the log has been replayed.
    ReplayKeepsAllRows = "replay-keeps-all-rows",
    /// A restart applies entries again to rows that were saved after them.
    ReplaysOverNewerRows = "replays-over-newer-rows",
    /// A reset of the optimizer's state leaves the state as it was.
    ResetKeepsState = "reset-keeps-state",
    /// A restart takes two saved rows with one tag for copies of one row.
    RestartTrustsTags = "restart-trusts-tags",
    /// A shard leaves out some of the rows that a restore gives it.
    RestoreSkipsRows = "restore-skips-rows",
    /// A round steps at its table's default learning rate, whatever its hosts name.
    RoundIgnoresSchedule = "round-ignores-schedule",
    /// A peek shows a row of 16 bits as it is before it is rounded.
    PeekIsNotRounded = "peek-is-not-rounded",
    /// A row of 16 bits is rounded by its entry's place in the log, which depends on timing.
    RoundsByLogPosition = "rounds-by-log-position",
    /// A round's gradients are added up in the order in which they came.
    RoundInArrivalOrder = "round-in-arrival-order",
    /// A round closes although a host's part is continued in pushes that have yet to come.
    RoundLacksContinuation = "round-lacks-continuation",
    /// A synchronous round closes though its parts name different generations.
    RoundMixesGenerations = "round-mixes-generations",
    /// All terms of a job share their rounds.
    RoundMixesTerms = "round-mixes-terms",
    /// A solo cache pushes its rows as they are, though it has heard of another's write.
    RowsAsIsAfterForeignWrite = "rows-as-is-after-foreign-write",
    /// A host hands out rows that it looked up in advance, however long ago that was.
    ServesEarlyRows = "serves-early-rows",
    /// A restart takes the rows that it has loaded before a damaged block for all of them.
    SkipsDamagedExtent = "skips-damaged-extent",
    /// A slow or full holder is dropped before another server has its rows.
    SpendsCopies = "spends-copies",
    /// A cache serves rows although their shard has not answered within `max_read_delay`.
    StaleAfterReadDelay = "stale-after-read-delay",
    /// A host adds up its trainers' gradients in the order in which their batches came.
    StepInArrivalOrder = "step-in-arrival-order",
    /// A job takes a stride as long as its write bound.
    StrideFillsWriteBound = "stride-fills-write-bound",
    /// A shard applies a hot row's sums as well as its move.
    SumsBesideMove = "sums-beside-move",
    /// A sweep takes all rows on disk for young.
    SweepSkipsColdRows = "sweep-skips-cold-rows",
    /// Only the first row with an id's tag is fetched, and is taken to settle whether that id has a row.
    TagPassesForId = "tag-passes-for-id",
    /// A row is taken from a read although its address has been given to another copy since.
    TakesOutdatedRead = "takes-outdated-read",
    /// A primary takes rows as they are, overlooking another's write that is not applied yet.
    TakesRowsOverForeignWrite = "takes-rows-over-foreign-write",
    /// A host begins its job's next term without waiting for its flush.
    TermEndsUnflushed = "term-ends-unflushed",
    /// A primary serves reads on its backup's word alone, though the shard has a third holder.
    ThirdGrantsNoLease = "third-grants-no-lease",
    /// An archive trims its log to where the scan of its base ended, and not to where that began.
    TrimsArchiveEarly = "trims-archive-early",
    /// A restarted server is trusted to hold all that it acknowledged before.
    TrustsOwnDisk = "trusts-own-disk",
    /// A slow server's back-off does not grow.
    TrustsSlowServerAgain = "trusts-slow-server-again",
    /// A coordinator changes the map that it loaded before it has heard from the servers.
    TrustsStoredMap = "trusts-stored-map",
    /// The pages that are read for cold rows are not checked.
    TrustsWhatIsRead = "trusts-what-is-read",
    /// Which rows a turn reads ahead depends on when the last answer came.
    TurnAsksByWhatHasCome = "turn-asks-by-what-has-come",
    /// A host sends a window's part before the reads of its last turn are answered.
    TurnIgnoresReads = "turn-ignores-reads",
    /// A restored table answers to the id of the one that it replaced, under which versions then fall.
    TwinServesOldId = "twin-serves-old-id",
    /// Writes never wait for an archive's base, however long its log has grown.
    UnboundedArchiveLog = "unbounded-archive-log",
    /// A cold row that cannot be read counts as never written.
    UnreadableRowPassesForNew = "unreadable-row-passes-for-new",
    /// A cache serves an older version of a row than it has served before.
    VersionFalls = "version-falls",
    /// Trainers step their hot rows in a step that was objected to.
    VoidStepMovesHotRows = "void-step-moves-hot-rows",
    /// A shard vouches for a position whose checksum it has forgotten.
    VouchesBlindly = "vouches-blindly",
    /// A host's joint steps go on waiting for a trainer that has died.
    WaitsForDeadTrainer = "waits-for-dead-trainer",
    /// A copy waits for as long as a former holder says that it is starting.
    WaitsForeverForRestart = "waits-forever-for-restart",
    /// Expiry waits for ever for a host that asks on but takes no step.
    WaitsForHungHost = "waits-for-hung-host",
    /// Expiry waits for ever for a host that has died.
    WaitsForSilentHost = "waits-for-silent-host",
    /// A server makes all workers wait for one that has fallen silent.
    WaitsForSlowWorker = "waits-for-slow-worker",
    /// A walk misses a row that comes back to memory behind it.
    WalkMissesMovedRow = "walk-misses-moved-row",
    /// A walk visits a row again once that has left memory.
    WalkRepeatsMovedRow = "walk-repeats-moved-row",
    /// A host's watermark passes a lookup whose gradient is still to come.
    WatermarkSkipsLookups = "watermark-skips-lookups",
    /// A host's watermark passes updates that it still holds.
    WatermarkSkipsHeldRows = "watermark-skips-held-rows",
    /// A host's watermark passes updates that it has sent, before they are acknowledged.
    WatermarkSkipsSentPushes = "watermark-skips-sent-pushes",
}

impl Bug {
    /// Whether this bug is switched on: never, in this build.
    #[cfg(not(feature = "enabled"))]
    #[inline(always)]
    pub fn is_on(self) -> bool {
        false
    }
}

impl std::str::FromStr for Bug {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        NAMES.iter().find(|(_, known)| *known == name).map(|&(bug, _)| bug).ok_or_else(|| {
            let known: Vec<_> = NAMES.iter().map(|&(_, name)| name).collect();
            format!("no planted bug is called {name:?}; choose from {}", known.join(", "))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_misspelt_name_is_an_error_that_lists_the_right_ones() {
        assert_eq!("no-dedup".parse(), Ok(Bug::NoDedup));
        assert!("no-dedupe".parse::<Bug>().unwrap_err().contains("no-dedup, no-fencing"));
    }
}
