//! The worker's HTTP port: connections, and which call goes where.
//!
//! Every request that is HTTP at all gets JSON back, whatever is wrong with it.

mod access;
mod admin;
mod afresh;
mod answers;
mod archive;
mod arriving;
mod batch;
mod bearings;
mod call;
mod dashboard;
mod denials;
mod direct;
mod export;
mod fast_path;
mod hangup;
mod history;
mod needs;
mod operations;
mod prometheus;
mod repeats;
mod replaced;
mod restore;
mod sign_on;
mod spelling;
mod streams;
mod target;
mod topics;
mod trials;

use std::io;
use std::pin::pin;
use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Extension, Router};
use futures::TryFutureExt;
use futures::future::{Either, ok};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use leaseflow_net::access::{Entrance, Failure, bounded_http, guard, invite_retry, uncached};
use leaseflow_net::tls::{Port, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};

use self::bearings::Bearings;
use self::fast_path::FastPath;
use self::hangup::Socket;
use crate::admin::expired_tokens;
use crate::admin::overview::Survey;
use crate::audit;
use crate::clients::budget::Loan;
use crate::clients::connection::Connection;
use crate::part_loader::PartLoader;
use crate::shell::Shell;
use crate::sockets::listener::Listener;
use crate::threads::offload::{Offload, Stage};

/// Where calls go, until the worker starts afresh.
pub(crate) struct Routes {
    router: Router,
    shell: Arc<Shell>,
}

/// Connections last when the worker starts afresh. Each call goes to the latest of the `routers`.
pub(crate) async fn serve(
    transport: Transport,
    offload: Arc<Offload>,
    routers: watch::Receiver<Routes>,
    is_drained: watch::Sender<bool>,
    listener: TcpListener,
) {
    let listener = Listener::new(listener);
    loop {
        let (stream, connection, place) = listener.accept().await;
        let (transport, routers, is_drained) =
            (transport.clone(), routers.clone(), is_drained.clone());
        offload.spawn(
            Stage::Intake,
            Box::pin(async move {
                let held = (connection.clone(), Arc::new(place));
                let ended = tokio::select! {
                    biased;
                    ended = converse(&transport, routers, &is_drained, stream, held) => ended,
                    error = connection.closed() => Err(error),
                };
                if let Err(error) = ended {
                    tracing::debug!("an HTTP connection ended: {error}");
                }
            }),
        );
    }
}

pub(crate) fn guarded_router(shell: &Arc<Shell>) -> Routes {
    let mut router = router(shell.clone());
    if let Some(keyring) = shell.keyring.clone() {
        let store = shell.store.clone();
        router = guard(router, keyring.clone(), needs::of);
        shell.tasks.spawn(expired_tokens::keep_dropping(shell.clone(), keyring.clone()));
        shell.tasks.spawn(audit::keep_recording_denials(shell.clone()));
        shell.tasks.spawn(async move { match keyring.follow(store.as_ref()).await {} });
    }
    Routes { router, shell: shell.clone() }
}

async fn converse(
    transport: &Transport,
    mut routers: watch::Receiver<Routes>,
    is_drained: &watch::Sender<bool>,
    stream: TcpStream,
    (connection, place): (Arc<Connection>, Arc<Loan>),
) -> io::Result<()> {
    let mut stream = transport.accept(Port::Http, stream).await?;
    let entrance = Entrance::new(Router::new(), transport, &stream);
    let mut is_drained = is_drained.subscribe();
    let (was_drained, mut unread) = (*is_drained.borrow_and_update(), Vec::new());
    if !was_drained {
        let shell = routers.borrow_and_update().shell.clone();
        let fast_path = FastPath::new(&mut stream, &entrance, &shell, &connection);
        let Some(rest) = fast_path.serve(&routers, is_drained.clone()).await? else {
            return stream.shutdown().await;
        };
        unread = rest;
    }
    let socket = Socket::of(&stream);
    let (source, sink) = tokio::io::split(stream);
    let stream = tokio::io::join(io::Cursor::new(unread).chain(source), sink);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        if request.uri().path() == leaseflow_protocol::batch::PATH {
            request.extensions_mut().insert(place.clone());
        }
        if let Err(problem) = target::resolve(&mut request) {
            return Either::Left(ok(uncached(Failure::Refused(problem).into_response())));
        }
        let is_repeatable = repeats::is_repeatable(&request);
        let mut routers = routers.clone();
        let routes = routers.borrow_and_update();
        if let Some(refusal) = bearings::refusal(&request, &routes.shell) {
            return Either::Left(ok(uncached(refusal)));
        }
        // The answer to a run is as the fast path's.
        let bearings =
            (!direct::takes(&request)).then(|| Bearings::of(&request, &routes.shell)).flatten();
        let attempt = denials::Attempt::of(&request, &routes.shell);
        let call = if !direct::takes(&request) {
            request.extensions_mut().insert(socket);
            request.extensions_mut().insert(connection.clone());
            Either::Left(entrance.leading_to(routes.router.clone()).call(request))
        } else if let Some(refusal) = entrance.screen(&mut request) {
            return Either::Left(ok(uncached(refusal)));
        } else {
            let link = (socket, connection.clone());
            // Boxed, since it is large, and is moved often before it is polled.
            Either::Right(Box::pin(direct::run(routes.shell.clone(), link, request)))
        };
        let (backlog, connection) = (routes.shell.backlog.clone(), connection.clone());
        drop(routes);
        let call = afresh::unless_replaced(call, routers);
        Either::Right(call.map_ok(move |response| {
            attempt.inspect(|attempt| attempt.handle_answer(response.status(), &connection));
            let response = Bearings::mark(bearings, response);
            uncached(invite_retry(answers::bounded(response, &backlog, connection), is_repeatable))
        }))
    });
    let mut http = bounded_http();
    http.half_close(true).title_case_headers(true);
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    // A worker that is stopping stays for the rest of a long answer, but not for a long wait.
    if !was_drained {
        tokio::select! {
            biased;
            ended = &mut connection => return ended.map_err(io::Error::other),
            _ = is_drained.changed() => connection.as_mut().graceful_shutdown(),
        }
        tokio::select! {
            biased;
            ended = &mut connection => return ended.map_err(io::Error::other),
            () = socket.fallen_silent() => {}
        }
    }
    drop(is_drained);
    connection.await.map_err(io::Error::other)
}

fn router(shell: Arc<Shell>) -> Router {
    let survey = Arc::<Mutex<Survey>>::default();
    let waiting = Arc::<topics::Waiting>::default();
    let part_loader = Arc::<PartLoader>::default();
    Router::new()
        .route("/v1/workflows/{*name}", post(operations::run))
        .route("/v1/watch/{*name}", post(operations::watch))
        .route("/v1/dry-runs/{*name}", post(operations::dry_run))
        .route("/v1/outcomes/{*id}", get(operations::outcome).post(operations::cancel))
        .route("/v1/topics/{topic}/receive", post(topics::receive).layer(Extension(waiting)))
        .route("/v1/topics/{topic}/ack", post(topics::acknowledge))
        .route("/v1/topics/{topic}/lease", post(topics::lease))
        .route("/v1/topics/{topic}/release", post(topics::release))
        .route("/v1/topics/{topic}/peek", post(topics::peek))
        .route("/v1/keys", get(admin::keys))
        .route("/v1/keys/{*key}", get(operations::get))
        .route("/v1/ranges/{*key}", post(operations::range))
        .route("/v1/leases/{*key}", get(admin::lease))
        .route("/v1/history/{*key}", get(history::page))
        .route("/v1/past/{*key}", get(history::value))
        // A wildcard never matches nothing, but the empty string is a key like any other.
        .route("/v1/keys/", get(operations::get))
        .route("/v1/ranges/", post(operations::range))
        .route("/v1/leases/", get(admin::lease))
        .route("/v1/history/", get(history::page))
        .route("/v1/past/", get(history::value))
        .route(leaseflow_protocol::batch::PATH, get(batch::upgrade).post(operations::posted))
        .route("/v1/deployments", get(admin::deployments).post(admin::deploy))
        .route("/v1/deployments/{number}/rollback", post(admin::roll_back))
        .route("/v1/trial", get(trials::status))
        .route("/v1/trials", post(trials::begin))
        .route("/v1/trials/{number}", put(trials::set))
        .route("/v1/trials/{number}/promote", post(trials::promote))
        .route("/v1/trials/{number}/stop", post(trials::stop))
        .route("/v1/export", get(export::export))
        .route("/v1/dead-letters", get(export::dead_letters))
        .route("/v1/backup", get(export::backup))
        .route("/v1/archive", get(archive::status).put(archive::start).delete(archive::stop))
        .route("/v1/changes", get(archive::changes))
        .route("/v1/standby", get(restore::standby).put(restore::follow))
        .route("/v1/standby/promote", post(restore::promote))
        .route("/v1/restore", post(restore::step))
        .route("/v1/restore/batches", post(restore::batch))
        .route("/v1/restore/parts", post(restore::part).layer(Extension(part_loader)))
        .route("/v1/id-window", put(admin::set_id_window))
        .route("/v1/tokens", get(access::tokens).post(access::create_token))
        .route("/v1/tokens/{name}", delete(access::revoke_token))
        // A token may be called that too.
        .route("/v1/tokens/exchange", post(sign_on::exchange).delete(access::revoke_token))
        .route("/v1/sign-in", post(sign_on::begin))
        .route("/v1/sign-in/poll", post(sign_on::poll))
        .route("/v1/issuers", get(access::issuers).post(access::add_issuer))
        .route("/v1/issuers/{name}", delete(access::remove_issuer))
        .route(
            "/v1/audit",
            get(export::audit_log).put(access::start_audit).delete(access::stop_audit),
        )
        .route("/v1/upgrade", get(admin::upgrade))
        .route("/v1/upgrade/finalize", post(admin::finalize_upgrade))
        .route("/v1/status", get(admin::status))
        .route("/v1/overview", get(admin::overview).layer(Extension(survey)))
        .route("/", get(dashboard::file))
        .route("/dashboard/{*file}", get(dashboard::file))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(admin::readiness))
        .route("/metrics", get(prometheus::metrics))
        .fallback(spelling::no_such_call)
        .method_not_allowed_fallback(wrong_method)
        .layer(Extension(sign_on::SignOn::new()))
        .layer(from_fn_with_state(shell.clone(), replaced::gate))
        .with_state(shell)
}

async fn wrong_method(method: Method, uri: Uri) -> Response {
    let message = format!("{} does not take {method}; see the Allow header", uri.path());
    spelling::refusal(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", &message)
}
