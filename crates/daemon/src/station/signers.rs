//! Has shore's outside rollout key sign. Each request has a thread of its own, so a recall never waits behind a call that hangs.

use driftnet_host::{keys::Key, random_seed};
use driftnet_release::{Roster, SigningKey, Verified, role};
use driftnet_shore::{Credentials, SigningRequest};

use super::{
    inbox::{Input, Post},
    spawn_thread,
};

pub struct Signers {
    /// Empty on a boat.
    pub keys: Vec<Key<role::Rollout>>,
    pub post: Post,
}

impl Signers {
    pub fn credentials(&self, roster: Verified<Roster>) -> Credentials {
        let secret = |key: &Key<_>| if let Key::Secret(secret) = key { Some(*secret.clone()) } else { None };
        let outside = self.keys.iter().filter(|key| key.is_outside()).map(Key::public);
        Credentials::new(self.keys.iter().filter_map(secret).collect(), roster)
            .with_outside_keys(outside.collect(), random_seed())
    }

    /// The answer comes as an [`Input::Signature`], unless this fails.
    pub fn ask(&self, request: SigningRequest) -> Result<(), String> {
        let key = self
            .keys
            .iter()
            .find(|key| key.public() == request.key)
            .expect("shore asks only for its own keys");
        let (key, post) = (key.clone(), self.post.clone());
        let sign = move || {
            post.send(Input::Signature(
                request,
                key.sign_name(request.name).map_err(|error| format!("{error:#}")),
            ))
        };
        let started = spawn_thread("signer", sign);
        started.map(drop).map_err(|error| format!("cannot start a thread for the signer: {error}"))
    }
}
