//! An operator's calls about namespaces and teams' tokens.

use embank_checkpoint::Location;
use embank_checkpoint::manifest::Checkpoint;
use embank_rows::TableId;
use embank_wire::control::{Answer, Call, Footprint, ServerAnswer, ServerCall};
use embank_wire::{Namespace, Revocations, TableInfo, TokenId};

use crate::catalog::{change_catalog, with_outcome};
use crate::transfers::unexpected;
use crate::{Error, Operator, Result, Transfers};

impl Operator {
    /// Deletes all tables of the operator's namespace and of those below it, in one change, and returns what they were.
    ///
    /// A restore from further up keeps its hidden tables, as if it had begun afterwards.
    pub fn drop_namespace(&self) -> Result<Vec<TableInfo>> {
        let namespace = self.control.options().security.namespace();
        if namespace.is_root() {
            return Err(Error::Invalid(
                "the root namespace holds every table, and cannot be dropped: name another".into(),
            ));
        }
        self.control.call(Call::ProveOperator)?;
        let (transfers, mut dropped) = (self.transfers(false)?, std::collections::BTreeMap::new());
        let catalog = change_catalog(&self.control, |catalog| {
            let own = catalog.tables.extract_if(.., |it| !it.is_restored_from_above(namespace));
            dropped.extend(own.map(|table| (table.id, table)));
            Ok(())
        })?;
        let outcome = "the namespace is dropped, but not every shard is known to go by that yet";
        transfers.await_catalog(catalog.revision).map_err(|error| with_outcome(error, outcome))?;
        Ok(dropped.into_values().collect())
    }

    /// What each of these `tables` takes, over all shards.
    pub fn footprints(&self, tables: &[TableId]) -> Result<Vec<Footprint>> {
        let mut sums = vec![Footprint::default(); tables.len()];
        let ask = |cluster, shard| ServerCall::Footprints { cluster, shard, tables: tables.into() };
        for answer in self.ask_all_shards(ask)? {
            let ServerAnswer::Footprints(parts) = answer else { return Err(unexpected(answer)) };
            for (sum, part) in sums.iter_mut().zip(parts) {
                sum.bytes += part.bytes;
                sum.idle_ms = sum.idle_ms.into_iter().chain(part.idle_ms).min();
            }
        }
        Ok(sums)
    }

    /// Limits the bytes of the rows in a `namespace` and all below it, or lifts that limit.
    pub fn limit_bytes(&self, namespace: Namespace, bytes: Option<u64>) -> Result<()> {
        self.control.call(Call::LimitBytes { namespace, bytes }).map(drop)
    }

    /// Has all nodes refuse a signed token, and end its connections. It fails while a shard may not have heard.
    pub fn revoke(&self, token: TokenId) -> Result<()> {
        self.control.call(Call::Revoke { token }).map(drop)
    }
}

impl Transfers {
    pub(crate) fn revocations(&self) -> Result<Revocations> {
        match self.control.call(Call::Revocations)? {
            Answer::Revocations(revocations) => Ok(revocations),
            other => Err(unexpected(other)),
        }
    }

    /// Before their rows come, revokes the tokens that the clusters of the `restored` checkpoints had revoked, and those of
    /// the `location`'s latest. That one may be damaged, which is a reason to restore another.
    pub(crate) fn revoke_again(&self, location: &Location, restored: &[Checkpoint]) -> Result<()> {
        let latest = Checkpoint::load(location, None).inspect_err(|why| {
            tracing::warn!("revoke again any token that only the latest checkpoint lists: {why}")
        });
        let all = latest.iter().chain(restored);
        for Checkpoint { revocations, .. } in all.filter(|it| !it.revocations.is_empty()) {
            let known = self.revocations()?.revoked;
            if !revocations.revoked.iter().all(|it| known.contains(it)) {
                self.control.call(Call::RevokeAgain(revocations.clone()))?;
            }
        }
        Ok(())
    }
}
