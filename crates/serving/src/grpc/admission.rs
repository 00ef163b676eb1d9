//! Whose calls a reader answers: those with one of its own tokens, and teams that may read its model's namespace.
//!
//! A reader has no key for teams' tokens, and no list of the revoked ones. So it shows each to a coordinator, when it first
//! sees it and every few seconds from then on. While none answers, the tokens that it knows hold until they expire.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use embank_link::{Error, Security, claims_of, unix_seconds};
use embank_wire::control::{Answer, Call};
use embank_wire::{Grant, Message, Permit, Reach, Role};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tonic::Status;

const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Anybody can make up a token, and must not flood the coordinators through a reader.
const NEW_TOKENS_AT_ONCE: usize = 8;

pub(super) struct Admission {
    /// How to connect to a coordinator, in the model's namespace.
    security: Security,
    coordinators: Vec<String>,
    /// The tokens that a coordinator has vouched for, and when each expires.
    known: Mutex<HashMap<String, u64>>,
    turns: Semaphore,
}

impl Admission {
    pub fn new(security: Security, coordinators: Vec<String>) -> Arc<Self> {
        Arc::new(Self {
            security,
            coordinators,
            known: Mutex::default(),
            turns: Semaphore::new(NEW_TOKENS_AT_ONCE),
        })
    }

    pub async fn check(self: &Arc<Self>, token: &str) -> Result<(), Status> {
        if self.is_known(token) {
            return Ok(());
        } else if !self.coordinators.is_empty() && claims_of(token).is_some() {
            return self.learn(token).await;
        } else if self.security.may_read(token).await {
            return Ok(());
        }
        Err(Status::unauthenticated(match token {
            "" => "this reader needs a token: send the header `authorization: Bearer TOKEN`",
            _ if claims_of(token).is_some() => {
                "this reader takes teams' tokens only with --cluster and --namespace"
            }
            _ => "the token is wrong",
        }))
    }

    fn is_known(&self, token: &str) -> bool {
        !self.coordinators.is_empty() && self.known.lock().get(token).is_some_and(|&end| unix_seconds() < end)
    }

    async fn learn(self: &Arc<Self>, token: &str) -> Result<(), Status> {
        let unavailable =
            || Status::unavailable("no coordinator has said what this token is good for: try again");
        let _turn = timeout(ANSWER_TIMEOUT, self.turns.acquire()).await.map_err(|_| unavailable())?;
        if !self.is_known(token) {
            let grant = self.ask(token).await?.ok_or_else(unavailable)?;
            if self.known.lock().insert(token.into(), grant.id.expires).is_none() {
                tokio::spawn(Self::keep_asking(Arc::downgrade(self), token.into()));
            }
        }
        Ok(())
    }

    async fn keep_asking(admission: Weak<Self>, token: String) {
        loop {
            sleep(RECHECK_INTERVAL).await;
            let Some(admission) = admission.upgrade() else { return };
            if !admission.is_known(&token) || admission.ask(&token).await.is_err() {
                admission.known.lock().remove(&token);
                return;
            }
        }
    }

    /// Asks a coordinator what the `token` grants. It gives `None` if no coordinator has answered.
    async fn ask(&self, token: &str) -> Result<Option<Grant>, Status> {
        let security = self
            .security
            .clone()
            .with_token(token)
            .map_err(|why| Status::unauthenticated(why.to_string()))?;
        for address in &self.coordinators {
            let asking = async {
                let mut link = embank_link::connect(address, &security, Role::Worker).await?;
                link.sender.send(&Call::Grant).await?;
                link.receiver.receive().await
            };
            match timeout(ANSWER_TIMEOUT, asking).await {
                Ok(Ok(Answer::Grant(Some(grant)))) => {
                    let permit = Permit::granted(grant.clone(), security.namespace().clone());
                    return match permit.check(Message::Lookup, &Reach::default()) {
                        Ok(()) => Ok(Some(grant)),
                        Err(why) => Err(Status::permission_denied(embank_wire::Error::from(why).to_string())),
                    };
                }
                Ok(Ok(Answer::Grant(None))) => {
                    return Err(Status::unauthenticated("the cluster has no tokens"));
                }
                Ok(Err(why @ Error::Denied(_))) if why.is_token_refused() => {
                    return Err(Status::unauthenticated(why.to_string()));
                }
                other => tracing::debug!(address, ?other, "a coordinator has not judged a token"),
            }
        }
        Ok(None)
    }
}
