//! Keeping requests from the engine, and its answers from clients, as [`Service`] says.
//!
//! The engine runs on meanwhile, so its tenure lasts and its commits are uploaded. What waits here is
//! bounded by the memory that each responder has reserved.

use leaseflow_promotion::Service;
use leaseflow_protocol::guard::LAPSED;
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Answer, Code, Problem};

use crate::clients::responder::Responder;
use crate::driver::network::Answered;
use crate::inbox::Input;
use crate::shell::Shell;

#[derive(Default)]
pub(super) struct Withheld {
    service: Service,
    inputs: Vec<Input>,
    answers: Vec<(Responder, Answer)>,
}

impl Withheld {
    /// Call it after whatever the next answers rest on. It sends those that need wait no longer.
    pub(super) fn update(&mut self, shell: &Shell, view: &View) {
        let guard = shell.guard_in(view);
        let looks = view.archive.is_some() || guard.is_some();
        self.service = if looks { shell.looks.service(guard) } else { Service::Open };
        if self.service != Service::Waiting {
            for (responder, answer) in std::mem::take(&mut self.answers) {
                if let Some((responder, answer, _)) = self.let_out((responder, answer, None)) {
                    responder.send(answer, None, shell);
                }
            }
        }
    }

    /// Takes the requests out of a turn's inputs, or puts those back that it has taken.
    pub(super) fn sift(&mut self, inputs: &mut Vec<Input>) {
        if self.service == Service::Waiting {
            self.inputs.extend(inputs.extract_if(.., |it| matches!(it, Input::Submissions(_))));
        } else if !self.inputs.is_empty() {
            inputs.splice(..0, self.inputs.drain(..));
        }
    }

    /// Why no request is taken, if none is.
    pub(super) fn refusal(&self) -> Option<&'static str> {
        match self.service {
            Service::Open | Service::Waiting => None,
            Service::Lapsed => Some(LAPSED),
            Service::Draining | Service::Closed => Some(REPLACED),
        }
    }

    /// Gives what to send, unless the answer must wait.
    #[inline]
    pub(super) fn let_out(&mut self, (responder, answer, advice): Answered) -> Option<Answered> {
        match (self.service, &answer) {
            (Service::Open | Service::Draining, _)
            | (_, Answer::Refused(_) | Answer::Unknown(_)) => Some((responder, answer, advice)),
            (Service::Waiting, _) => {
                self.answers.push((responder, answer));
                None
            }
            (Service::Lapsed | Service::Closed, _) => {
                let problem = Problem::new(Code::Unavailable, self.refusal().unwrap_or(REPLACED));
                Some((responder, Answer::Unknown(problem), None))
            }
        }
    }
}
