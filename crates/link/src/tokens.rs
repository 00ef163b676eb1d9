//! Teams' tokens: JSON Web Tokens that the operator's token has signed, with HMAC-SHA256 and nothing else.
//!
//! So making one needs no cluster, nodes store none, and retiring an operator's token retires all that it has signed.

use std::time::{SystemTime, UNIX_EPOCH};

use embank_wire::{Grant, Namespace, Secret, TokenId};
use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::signature::{self, Signer, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use ring::hmac;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Claims {
    jti: String,
    exp: u64,
    owns: Vec<Namespace>,
    reads: Vec<Namespace>,
}

/// The time by which tokens expire, in seconds since 1970.
pub fn unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// What a `token` claims, if it is a team's. This proves nothing.
pub fn claims_of(token: &str) -> Option<Grant> {
    grant_of(jsonwebtoken::dangerous::insecure_decode_claims(token).ok()?)
}

pub(crate) fn sign(grant: &Grant, signer: &Secret) -> Secret {
    let _ = PROVIDER.install_default();
    let (owns, reads) = (grant.owns.clone(), grant.reads.clone());
    let claims = Claims { jti: grant.id.to_string(), exp: grant.id.expires, owns, reads };
    let signed = EncodingKey::from_secret(&key_of(signer))
        .and_then(|key| jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &key));
    Secret(signed.expect("claims are plain data, and the key is one of HMAC's"))
}

/// What a `token` grants, if the `signer` has signed it. It may have expired.
pub(crate) fn verify(token: &Secret, signer: &Secret) -> Option<Grant> {
    let _ = PROVIDER.install_default();
    let mut validation = Validation::new(Algorithm::HS256);
    validation.validate_exp = false;
    let key = DecodingKey::from_secret(&key_of(signer)).ok()?;
    grant_of(jsonwebtoken::decode(&token.0, &key, &validation).ok()?.claims)
}

/// Shows that a node which has this `signer` has called these tokens revoked.
pub(crate) fn prove_revoked(revoked: &[TokenId], signer: &Secret) -> String {
    // No token's signed text begins so.
    let text = format!("revoked {}", Vec::from_iter(revoked.iter().map(TokenId::to_string)).join(" "));
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key_of(signer)), text.as_bytes());
    tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) fn is_proof(proof: &str, revoked: &[TokenId], signer: &Secret) -> bool {
    prove_revoked(revoked, signer).as_bytes().ct_eq(proof.as_bytes()).into()
}

fn grant_of(Claims { jti, exp, owns, reads }: Claims) -> Option<Grant> {
    Some(Grant { id: jti.parse().ok()?, owns, reads }).filter(|grant| grant.id.expires == exp)
}

/// Derives the signing key from the operator's token, so that no other use of that secret can yield a signature.
fn key_of(signer: &Secret) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, signer.0.as_bytes()), b"embank token").as_ref().into()
}

/// The library's own providers would bring a second set of ciphers beside `ring`, which TLS uses.
static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, key| Ok(Box::new(Hs256(hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes())))),
    verifier_factory: |_, key| {
        Ok(Box::new(Hs256(hmac::Key::new(hmac::HMAC_SHA256, key.try_get_as_bytes()?))))
    },
    key_utils: KeyUtils::new_unimplemented(),
};

struct Hs256(hmac::Key);

impl Signer<Vec<u8>> for Hs256 {
    fn try_sign(&self, message: &[u8]) -> Result<Vec<u8>, signature::Error> {
        Ok(hmac::sign(&self.0, message).as_ref().into())
    }
}

impl Verifier<Vec<u8>> for Hs256 {
    fn verify(&self, message: &[u8], tag: &Vec<u8>) -> Result<(), signature::Error> {
        hmac::verify(&self.0, message, tag).map_err(|_| signature::Error::new())
    }
}

impl JwtSigner for Hs256 {
    fn algorithm(&self) -> Algorithm {
        Algorithm::HS256
    }
}

impl JwtVerifier for Hs256 {
    fn algorithm(&self) -> Algorithm {
        Algorithm::HS256
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_token_that_is_as_it_was_signed_grants_anything() {
        let grant = |owns: &str| Grant {
            id: TokenId { expires: 9, nonce: 7 },
            owns: vec![owns.parse().unwrap()],
            reads: Vec::new(),
        };
        let (signer, stranger) = (Secret("ours".into()), Secret("theirs".into()));
        let (token, forged) = (sign(&grant("exp"), &signer), sign(&grant("/"), &stranger));
        assert_eq!([verify(&token, &signer), claims_of(&token.0)], [Some(grant("exp")), Some(grant("exp"))]);

        let parts =
            |token: &Secret| <[String; 3]>::try_from(Vec::from_iter(token.0.split('.').map(String::from)));
        let ([header, claims, tag], [_, other_claims, _]) = (parts(&token).unwrap(), parts(&forged).unwrap());
        let no_algorithm = "eyJhbGciOiJub25lIn0";
        for changed in [
            forged.0,
            format!("{header}.{other_claims}.{tag}"),
            format!("{header}.{claims}."),
            format!("{no_algorithm}.{claims}."),
            format!("{no_algorithm}.{claims}.{tag}"),
        ] {
            assert_eq!(verify(&Secret(changed), &signer), None);
        }
    }
}
