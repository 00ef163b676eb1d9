//! Code that only deliberate bugs run. See the `planted` crate.

use crate::map::ClusterMap;
use crate::monitor::Monitor;

pub(crate) fn create_cluster(map: &mut ClusterMap, monitor: &Monitor) {
    let cluster = map.cluster;
    drop(crate::init::init(map, monitor, cluster, map.settings.third_holder));
}
