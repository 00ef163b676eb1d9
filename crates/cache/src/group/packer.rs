//! Makes packs, and numbers them.

use std::sync::Arc;

use embank_rows::Batch;

use super::by_table::ByTable;
use crate::batch::{BatchId, Pack, Section};
use crate::config::{Handle, Table};

pub(super) struct Packer {
    shards: u32,
    last_id: BatchId,
    /// All zero between calls.
    seen: ByTable<usize>,
}

impl Packer {
    pub fn new(shards: u32) -> Self {
        Self { shards, last_id: BatchId::default(), seen: ByTable::default() }
    }

    /// As few packs as hold these batches: each table's first in the first, and so on. Also returns each batch's pack.
    pub fn pack(&mut self, batches: &[(&Table, &Arc<Batch>)]) -> (Vec<Arc<Pack>>, Vec<usize>) {
        let (layers, places) = self.layers(batches.iter().copied(), |it| it.0.handle);
        let pack = |layer: Vec<(&Table, &Arc<Batch>)>| {
            Pack::new(self.next_id(), layer.into_iter().map(|it| (it.0, it.1.clone())), self.shards).into()
        };
        (layers.into_iter().map(pack).collect(), places)
    }

    /// The same for sections of other packs, each with a note. The notes come back in the order of the new sections.
    pub fn repack<T>(&mut self, sections: Vec<(Section, T)>) -> Vec<(Arc<Pack>, Vec<T>)> {
        let (layers, _) = self.layers(sections.into_iter(), |it| it.0.table);
        let pack = |mut layer: Vec<(Section, T)>| {
            let pack =
                Pack::of_sections(self.next_id(), layer.iter().map(|it| it.0.clone()).collect(), self.shards);
            layer.sort_by_key(|it| it.0.table);
            (pack.into(), layer.into_iter().map(|it| it.1).collect())
        };
        layers.into_iter().map(pack).collect()
    }

    fn layers<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        table_of: impl Fn(&T) -> Handle,
    ) -> (Vec<Vec<T>>, Vec<usize>) {
        let (mut layers, mut places) = (Vec::<Vec<T>>::new(), Vec::new());
        for item in items {
            let layer = &mut self.seen[table_of(&item)];
            layers.resize_with(layers.len().max(*layer + 1), Vec::new);
            layers[*layer].push(item);
            places.push(*layer);
            *layer += 1;
        }
        layers.iter().take(1).flatten().for_each(|item| self.seen[table_of(item)] = 0);
        (layers, places)
    }

    fn next_id(&mut self) -> BatchId {
        self.last_id = self.last_id.next();
        self.last_id
    }
}
