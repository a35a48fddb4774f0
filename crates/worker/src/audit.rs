//! Writing the [audit log](leaseflow_protocol::audit).
//!
//! While it is on, a call's event commits before the call begins, or the call is `unavailable`. A
//! cluster that is closed commits nothing, so there an event is only a line in the worker's log.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_engine::{Command, Host};
use leaseflow_net::access::Rights;
use leaseflow_protocol::audit::AuditEvent;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Answer, Code, Operation, Problem};
use tokio::time::sleep;

use crate::clients::connection::Connection;
use crate::clients::responder::Responder;
use crate::clock::{steady_ms, unix_ms};
use crate::driver::intake::Intake;
use crate::shell::Shell;
use crate::threads::offload::Stage;

/// Room for any key.
const TARGET_BYTES_MAX: usize = 2048;
const DENIALS_INTERVAL: Duration = Duration::from_secs(1);

/// That of a call which is let in now.
pub(crate) fn event(
    caller: &str,
    connection: &Connection,
    action: &str,
    target: &str,
) -> AuditEvent {
    AuditEvent {
        unix_ms: unix_ms(),
        caller: caller.to_owned(),
        action: action.to_owned(),
        target: target[..target.floor_char_boundary(TARGET_BYTES_MAX)].to_owned(),
        from: connection.address(),
        allowed: true,
        count: None,
    }
}

pub(crate) fn log(AuditEvent { caller, action, target, from, count, .. }: &AuditEvent) {
    tracing::info!(caller, action, on = target, %from, count, "audit");
}

pub(crate) async fn commit(
    shell: &Shell,
    event: &AuditEvent,
    timeout_ms: u32,
) -> Result<(), Problem> {
    let json = serde_json::to_vec(event).expect("an event is plain data");
    let answers =
        shell.host().perform(vec![Command::audit(json.into())], unix_ms(), timeout_ms).await;
    let why = match &answers[..] {
        [Answer::Found(_)] => return Ok(()),
        [Answer::Refused(problem) | Answer::Unknown(problem)] => &problem.message,
        _ => "its answer does not fit",
    };
    let message = format!("nothing was done, since the audit log cannot be written: {why}");
    Err(Problem::new(Code::Unavailable, message))
}

/// The event that must commit before `command`, if any, while the log is on.
pub(crate) fn event_of(
    command: &Command,
    rights: &Rights,
    connection: &Connection,
) -> Option<AuditEvent> {
    let is_always_audited = match command {
        // The command `import` begins with one that has no keys.
        Command::Client(Operation::Import { pairs, .. } | Operation::Restore { pairs, .. }) => {
            !pairs.is_empty()
        }
        other => matches!(other, Command::Client(Operation::Cancel { .. })),
    };
    if !is_always_audited && !rights.audits_reads() {
        return None;
    }
    let (action, target) = match command {
        Command::Client(operation) => describe(operation)?,
        Command::Range(key, _) => ("range", key.as_str()),
        Command::DryRun(workflow, _) => ("dry-run", workflow.as_str()),
        other => ("run", other.call()?.0),
    };
    Some(event(rights.holder(), connection, action, target))
}

/// Its action and its target, unless it only helps another operation along.
pub(crate) fn describe(operation: &Operation) -> Option<(&'static str, &str)> {
    Some(match operation {
        Operation::Run { workflow, .. } | Operation::RunWith { workflow, .. } => ("run", workflow),
        Operation::Get { key } => ("get", key),
        Operation::Outcome { id } => ("outcome", &id.name),
        Operation::Cancel { id } => ("cancel", &id.name),
        Operation::Import { pairs, .. } => ("import", common_prefix(pairs)),
        Operation::Restore { pairs, .. } => ("import-ids", common_prefix(pairs)),
        Operation::Confirm(_) | Operation::RestoreStep(_) | Operation::Unused(_) => return None,
    })
}

fn common_prefix<T>(pairs: &[(String, T)]) -> &str {
    let shared = |prefix: &str, name: &str| {
        prefix.bytes().zip(name.bytes()).take_while(|(a, b)| a == b).count()
    };
    let names = pairs.iter().map(|(name, _)| name.as_str());
    let common =
        names.reduce(|prefix, name| &prefix[..prefix.floor_char_boundary(shared(prefix, name))]);
    common.unwrap_or_default()
}

/// Gives `command` to the engine once `event` has committed. Its reservation bounds how many wait.
pub(crate) fn submit_after(
    shell: &Arc<Shell>,
    connection: &Arc<Connection>,
    event: AuditEvent,
    (command, mut responder): (Command, Responder),
) {
    let (offload, shell, connection) = (&shell.offload, shell.clone(), connection.clone());
    let submitting = async move {
        if let Err(problem) = commit(&shell, &event, responder.timeout_ms).await {
            let answer = Answer::turned_away(command.id().is_some(), problem);
            return responder.send(answer, None, &shell);
        }
        let waited_ms = responder.received.elapsed().as_millis() as u32;
        responder.timeout_ms = responder.timeout_ms.saturating_sub(waited_ms);
        responder.received = std::time::Instant::now();
        if let Some((command, responder)) =
            shell.large_requests.offer(&connection, command, responder)
        {
            Intake::new(&shell).submit(command, responder);
        }
    };
    offload.spawn(Stage::Intake, Box::pin(submitting));
}

/// Notes a call that was refused for its credential.
pub(crate) fn note_denial(shell: &Shell, caller: &str, connection: &Connection, call: &str) {
    shell.denials.add(AuditEvent { allowed: false, ..event(caller, connection, "refusal", call) });
}

pub(crate) async fn keep_recording_denials(shell: Arc<Shell>) {
    let record = async |event: AuditEvent| {
        log(&event);
        let is_closed = shell.standing.borrow().view.is_closed();
        if commit(&shell, &event, TIMEOUT_MS_DEFAULT).await.is_err() && !is_closed {
            shell.denials.add(event);
        }
    };
    loop {
        sleep(DENIALS_INTERVAL).await;
        join_all(shell.denials.take_due(steady_ms()).into_iter().map(&record)).await;
    }
}
