//! Calls that were refused for their credentials, summed for the audit log.
//!
//! A caller's first is due at once, and the rest a minute later. So a flood costs each worker one
//! commit a minute for each caller, and all strangers are one caller.

use std::collections::HashMap;

use leaseflow_protocol::audit::AuditEvent;
use parking_lot::Mutex;

const PERIOD_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Denials(Mutex<HashMap<String, Sum>>);

#[derive(Default)]
struct Sum {
    /// By the steady clock.
    due_ms: u64,
    pending: Option<AuditEvent>,
}

impl Denials {
    pub(crate) fn add(&self, event: AuditEvent) {
        let (mut sums, added) = (self.0.lock(), event.count.unwrap_or(1));
        let sum = sums.entry(event.caller.clone()).or_default();
        let first = sum.pending.get_or_insert(AuditEvent { count: None, ..event });
        first.count = Some(first.count.unwrap_or(0) + added);
    }

    pub(crate) fn take_due(&self, steady_ms: u64) -> Vec<AuditEvent> {
        let mut due = Vec::new();
        self.0.lock().retain(|_, sum| {
            if sum.due_ms > steady_ms {
                return true;
            }
            sum.due_ms = steady_ms + PERIOD_MS;
            sum.pending.take().map(|event| due.push(event)).is_some()
        });
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_callers_first_refusal_is_due_at_once_and_the_rest_are_summed_for_a_minute() {
        let denials = Denials::default();
        let refuse = |caller: &str| {
            let (action, target, from) = ("refusal".into(), String::new(), [127, 0, 0, 1].into());
            let caller = caller.into();
            denials.add(AuditEvent {
                unix_ms: 0,
                caller,
                action,
                target,
                from,
                allowed: false,
                count: None,
            });
        };
        let due =
            |ms| Vec::from_iter(denials.take_due(ms).into_iter().map(|it| (it.caller, it.count)));
        refuse("ann");
        assert_eq!(due(1000), [("ann".into(), Some(1))]);
        (0..500).for_each(|_| refuse("ann"));
        refuse("bo");
        assert_eq!(due(2000), [("bo".into(), Some(1))]);
        assert_eq!(due(61_000), [("ann".into(), Some(500))]);
        assert!(due(200_000).is_empty() && denials.0.lock().is_empty());
    }
}
