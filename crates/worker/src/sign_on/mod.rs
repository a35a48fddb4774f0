//! Exchanging an issuer's JWTs for tokens.
//!
//! A worker calls only issuers that an administrator has added, whatever a JWT names. It reads no
//! claim but `iss` before it has checked the signature.

mod jwt;
mod provider;

use leaseflow_protocol::access::TokenSpec;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::sign_on::{EXCHANGED_LIFE_MS_MAX, Issuer, JWT_BYTES_MAX};
use serde_json::Value;

use self::jwt::{Claims, Unchecked, rejected};
pub(crate) use self::provider::{DeviceAnswer, Providers, check_url};
use crate::clock::unix_ms;

/// As OpenID Connect has it.
const SUBJECT_BYTES_MAX: usize = 255;

/// The token that `jwt` is good for, and those of `issuers` that grant it.
pub(crate) async fn judge(
    providers: &Providers,
    mut issuers: Vec<Issuer>,
    jwt: &str,
) -> Result<(TokenSpec, Vec<Issuer>), Problem> {
    if jwt.len() > JWT_BYTES_MAX {
        return Err(Problem::new(
            Code::TooLarge,
            format!("a JWT is at most {JWT_BYTES_MAX} bytes"),
        ));
    }
    let jwt = Unchecked::parse(jwt)?;
    issuers.retain(|issuer| issuer.url == jwt.issuer);
    if issuers.is_empty() {
        return Err(rejected("its issuer is not in `leaseflow issuers list`"));
    }
    let provider = providers.with_key(&jwt.issuer, jwt.key_id()).await?;
    grant(issuers, &jwt.check(&provider.keys)?, unix_ms())
}

/// `issuers` all have the URL of the one that signed `claims`.
fn grant(
    mut issuers: Vec<Issuer>,
    claims: &Claims,
    now_ms: u64,
) -> Result<(TokenSpec, Vec<Issuer>), Problem> {
    let is_fit =
        |it: &&str| (1..=SUBJECT_BYTES_MAX).contains(&it.len()) && !it.contains(char::is_control);
    let subject = claims.get("sub").and_then(Value::as_str).filter(is_fit);
    let subject = subject.ok_or_else(|| rejected("its sub must be 1 to 255 bytes of text"))?;
    let end_ms = claims.get("exp").and_then(Value::as_f64).map_or(0, |it| (it * 1000.0) as u64);
    if end_ms <= now_ms {
        return Err(rejected("it has expired"));
    }
    let has = |name: &str, wanted: &str| claims.get(name).is_some_and(|it| is_or_has(it, wanted));
    issuers.retain(|it| {
        has("aud", &it.audience) && it.claims.iter().all(|(name, wanted)| has(name, wanted))
    });
    let Some(first) = issuers.first() else {
        let message = format!(
            "the JWT of {subject:?} is sound, but its audience and claims match no issuer; see \
             `leaseflow issuers list`"
        );
        return Err(Problem::new(Code::Forbidden, message));
    };
    let mut spec = TokenSpec {
        name: format!("{}/{subject}", first.name),
        scopes: Vec::new(),
        expires_unix_ms: Some(end_ms.min(now_ms + EXCHANGED_LIFE_MS_MAX)),
        audit_reads: issuers.iter().any(|it| it.audit_reads),
        maker: Some(first.url.clone()),
        issuers: issuers.iter().map(|it| it.name.clone()).collect(),
    };
    for scope in issuers.iter().flat_map(|it| &it.scopes) {
        if !spec.scopes.contains(scope) {
            spec.scopes.push(scope.clone());
        }
    }
    Ok((spec, issuers))
}

fn is_or_has(claim: &Value, wanted: &str) -> bool {
    match claim {
        Value::String(text) => text == wanted,
        Value::Array(items) => items.iter().any(|item| is_or_has(item, wanted)),
        Value::Bool(_) | Value::Number(_) => wanted.parse().is_ok_and(|it: Value| it == *claim),
        Value::Null | Value::Object(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn granted(claims: Value) -> Result<TokenSpec, Code> {
        let issuer = |name: &str, audience: &str| Issuer {
            name: name.into(),
            url: "https://sso.invalid".into(),
            audience: audience.into(),
            claims: [("groups".into(), name.into()), ("verified".into(), "true".into())].into(),
            scopes: vec![format!("read:{name}").parse().unwrap()],
            audit_reads: name == "b",
        };
        let mut all = json!({"sub": "u", "aud": "ours", "exp": 2, "groups": "a", "verified": true});
        all.as_object_mut().unwrap().extend(claims.as_object().unwrap().clone());
        let issuers = vec![issuer("a", "ours"), issuer("b", "ours"), issuer("c", "theirs")];
        grant(issuers, all.as_object().unwrap(), 1000).map(|(spec, _)| spec).map_err(|it| it.code)
    }

    #[test]
    fn a_jwt_gets_the_scopes_of_just_the_rules_that_it_matches_in_full() {
        let both = granted(json!({"groups": ["b", "c", "a"], "aud": ["x", "ours"]})).unwrap();
        assert_eq!(both.scopes, ["read:a", "read:b"].map(|it| it.parse().unwrap()));
        assert_eq!(
            (&*both.name, both.expires_unix_ms, both.audit_reads),
            ("a/u", Some(2000), true)
        );
        for unmatched in [
            json!({"aud": "theirs"}),
            json!({"aud": null}),
            json!({"groups": "ab"}),
            json!({"groups": {"a": true}}),
            json!({"verified": false}),
        ] {
            assert_eq!(granted(unmatched), Err(Code::Forbidden));
        }
        for unfit in
            [json!({"exp": 1}), json!({"exp": "9"}), json!({"sub": ""}), json!({"sub": "a\nb"})]
        {
            assert_eq!(granted(unfit), Err(Code::Unauthenticated));
        }
        let lasting = granted(json!({"exp": 1e300})).unwrap();
        assert_eq!(lasting.expires_unix_ms, Some(1000 + EXCHANGED_LIFE_MS_MAX));
    }
}
