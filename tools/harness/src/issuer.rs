//! An OpenID Connect issuer on loopback, which signs whatever it is asked to.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

use anyhow::{Result, anyhow};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as P256, EcdsaKeyPair, KeyPair};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// It serves until it is dropped.
pub struct MockIssuer {
    shared: Arc<Shared>,
    server: JoinHandle<()>,
}

struct Shared {
    url: String,
    /// With its id.
    key: Mutex<(String, EcdsaKeyPair)>,
    /// What the device flow gives, once its person has agreed.
    approved: Mutex<Option<String>>,
    is_hung: AtomicBool,
    fetches: AtomicUsize,
}

impl MockIssuer {
    /// Listens on a port that is free.
    pub async fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (url, key) = (format!("http://{}", listener.local_addr()?), new_key()?.into());
        let (approved, is_hung, fetches) = Default::default();
        let shared = Arc::new(Shared { url, key, approved, is_hung, fetches });
        let router = Router::new()
            .route("/.well-known/openid-configuration", get(metadata))
            .route("/keys", get(keys))
            .route("/device", post(device))
            .route("/token", post(token))
            .with_state(shared.clone());
        let server = tokio::spawn(async move { drop(axum::serve(listener, router).await) });
        Ok(Self { shared, server })
    }

    /// What its JWTs have as `iss`.
    pub fn url(&self) -> &str {
        &self.shared.url
    }

    /// A JWT with these claims. Unless they say otherwise, it is this issuer's, for `leaseflow`.
    pub fn sign(&self, claims: &Value) -> String {
        let mut all = json!({ "iss": self.url(), "aud": "leaseflow" });
        claims.as_object().into_iter().flatten().for_each(|(name, it)| all[name] = it.clone());
        let (id, key) = &*self.shared.key.lock().expect("no holder panics");
        let message =
            [json!({ "alg": "ES256", "kid": id }), all].map(|it| Self::encode(it.to_string()));
        let message = message.join(".");
        let signature = key.sign(&SystemRandom::new(), message.as_bytes()).expect("it has a key");
        format!("{message}.{}", Self::encode(signature))
    }

    /// As a part of a JWT is.
    pub fn encode(bytes: impl AsRef<[u8]>) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Replaces its key.
    pub fn rotate(&self) -> Result<()> {
        *self.shared.key.lock().expect("no holder panics") = new_key()?;
        Ok(())
    }

    /// Has the device flow end with `jwt`.
    pub fn approve(&self, jwt: String) {
        *self.shared.approved.lock().expect("no holder panics") = Some(jwt);
    }

    /// While it is hung, it takes calls for its metadata and never answers them.
    pub fn set_hung(&self, is_hung: bool) {
        self.shared.is_hung.store(is_hung, SeqCst);
    }

    /// How often it has been asked for its metadata.
    pub fn fetches(&self) -> usize {
        self.shared.fetches.load(SeqCst)
    }
}

impl Drop for MockIssuer {
    fn drop(&mut self) {
        self.server.abort();
    }
}

fn new_key() -> Result<(String, EcdsaKeyPair)> {
    let random = SystemRandom::new();
    let encoded = EcdsaKeyPair::generate_pkcs8(&P256, &random).map_err(|it| anyhow!("{it}"))?;
    let key = EcdsaKeyPair::from_pkcs8(&P256, encoded.as_ref(), &random);
    Ok((rand::random::<u64>().to_string(), key.map_err(|it| anyhow!("{it}"))?))
}

async fn metadata(State(shared): State<Arc<Shared>>) -> Json<Value> {
    shared.fetches.fetch_add(1, SeqCst);
    if shared.is_hung.load(SeqCst) {
        std::future::pending::<()>().await;
    }
    let url = &shared.url;
    Json(json!({
        "issuer": url,
        "jwks_uri": format!("{url}/keys"),
        "device_authorization_endpoint": format!("{url}/device"),
        "token_endpoint": format!("{url}/token"),
    }))
}

async fn keys(State(shared): State<Arc<Shared>>) -> Json<Value> {
    let (id, key) = &*shared.key.lock().expect("no holder panics");
    let (x, y) = key.public_key().as_ref()[1..].split_at(32);
    let [x, y] = [x, y].map(MockIssuer::encode);
    let own = json!({ "kty": "EC", "crv": "P-256", "kid": id, "x": x, "y": y });
    // No worker may take a secret that is published, or stumble over a key that it cannot use.
    let secret = json!({ "kty": "oct", "kid": "secret", "k": MockIssuer::encode("secret") });
    Json(json!({ "keys": [{ "kty": "other" }, secret, own] }))
}

async fn device(State(shared): State<Arc<Shared>>) -> Json<Value> {
    let page = format!("{}/activate", shared.url);
    Json(
        json!({ "device_code": "d", "user_code": "ABCD-1234", "verification_uri": page, "interval": 1 }),
    )
}

async fn token(State(shared): State<Arc<Shared>>, form: String) -> (StatusCode, Json<Value>) {
    let refusal = |error| (StatusCode::BAD_REQUEST, Json(json!({ "error": error })));
    if !form.ends_with("&device_code=d&client_id=leaseflow") {
        return refusal("invalid_grant");
    }
    match shared.approved.lock().expect("no holder panics").take() {
        Some(jwt) => (StatusCode::OK, Json(json!({ "id_token": jwt }))),
        None => refusal("authorization_pending"),
    }
}
