//! The ways in for `testing/fuzz`, to the code that reads what HTTP callers, etcd and the data folder say.
//! No shipped build has them.

use std::path::Path;

use anyhow::Result;
use embank_placement::ClusterMap;
use embank_wire::{ClusterId, ServerId};

use crate::coordinator::etcd::EtcdRegister;
use crate::coordinator::map_store::MapStore;
use crate::coordinator::{EtcdConfig, NewClusterConfig};
use crate::http::{Endpoints, answer};
use crate::messages::Identity;
use crate::server::data_dir::DataDir;

/// What a node's HTTP endpoints answer a caller who sends these bytes.
pub async fn http_response(request: &[u8]) -> Vec<u8> {
    let mut response = Vec::new();
    let _ = answer(tokio::io::join(request, &mut response), Endpoints::default()).await;
    response
}

/// A coordinator's map, in an etcd that is played by a function.
pub struct MapInEtcd(MapStore);

impl MapInEtcd {
    /// Opens the map. `etcd` gives the status and the body of the reply to each request.
    pub fn open(etcd: impl Fn() -> (u16, Vec<u8>) + Send + Sync + 'static) -> Result<Self> {
        let login = Some(("user".into(), "password".into()));
        let config = EtcdConfig {
            urls: vec!["one".into(), "two".into()],
            login,
            insecure: true,
            ..EtcdConfig::default()
        };
        let mut register = EtcdRegister::new(config)?;
        let reply = move |_: ureq::http::Request<ureq::SendBody>, _: ureq::middleware::MiddlewareNext| {
            let (status, body) = etcd();
            Ok(ureq::http::Response::builder().status(status).body(ureq::Body::builder().data(body))?)
        };
        register.set_agent(ureq::Agent::config_builder().middleware(reply).build().into());
        let new = NewClusterConfig { servers: None, shards: None, durability: None, failure_timeout: None };
        Ok(Self(MapStore::open(Box::new(register), new)?))
    }

    /// Does one of the four things that a coordinator does with its map, and returns the map afterwards.
    pub fn act(&mut self, action: u8) -> &ClusterMap {
        let map = ClusterMap::clone(self.0.map());
        let _ = match action % 4 {
            0 => self.0.refresh(),
            1 => self.0.replace(map).map(drop),
            2 => self.0.rewrite(|_| map).map(drop),
            _ => self.0.assign_server_id().map(drop),
        };
        self.0.map()
    }
}

/// Starts a server's run in this data folder, and returns who it takes itself for. If the folder does not say, it
/// becomes the `new` one.
pub fn begin_run(folder: &Path, new: (ClusterId, ServerId)) -> Result<(ClusterId, ServerId)> {
    let mut data_dir = DataDir::open(folder, None)?;
    let identity = data_dir.identity().unwrap_or(Identity { cluster: new.0, server: new.1 });
    data_dir.saved_map();
    data_dir.saved_marks();
    data_dir.begin_run(identity)?;
    Ok((identity.cluster, identity.server))
}
