//! Rogues do what they are told, and their logs are exact: the judge convicts a reply if and only
//! if its signer logged a lie for it.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use shardproof_circuit::generate::Kind;
use shardproof_digest::Digest;
use shardproof_lab::rogue::{Behaviour, Control, Event, Log, Pact, Rogue, Script, read_log};
use shardproof_protocol::{Order, Reply};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{AfterBarrier, Answer, Check, History, Query, Schedule, Scheme, Step};
use shardproof_verifier::verify;
use shardproof_worker::Logic;
use shardproof_worker::fixture::{Harness, ROOMY, Store, core, request};

/// For conduct that no commitment scheme affects.
static CUT: LazyLock<Fixture> = LazyLock::new(|| CUTS[0].clone());
static CUTS: LazyLock<[Fixture; 2]> = LazyLock::new(|| {
    Scheme::ALL.map(|scheme| Fixture::generated_under(scheme, Kind::Random, 64, 0, 4))
});

/// One rogue for each of the four chunks.
struct Gang {
    cut: &'static Fixture,
    members: Vec<Harness<Rogue>>,
    log: Log,
}

struct Attempt {
    verified: bool,
    history: History,
    /// The chunk and step of each lie.
    lies: Vec<(usize, Step)>,
}

fn rogue(
    cut: &Fixture,
    seed: u8,
    script: impl Script + 'static,
    pact: &Pact,
    log: &Log,
) -> Harness<Rogue> {
    Harness::new(Rogue::new(core(seed, ROOMY), script, pact.clone(), log.clone()), Store::of(cut))
}

fn loner(behaviour: &str) -> Harness<Rogue> {
    rogue(&CUT, 0, vec![behaviour.parse().unwrap()], &Pact::in_memory(), &Log::in_memory())
}

fn is_lie(cut: &Fixture, chunk: u32, query: &Query, reply: &Reply) -> bool {
    let request = request(cut, chunk, query.clone());
    Store::of(cut).judge(&request).convict(&request, reply).unwrap().is_some()
}

impl Gang {
    fn new(cut: &'static Fixture, behaviours: [Behaviour; 4], pact: &Pact) -> Self {
        let log = Log::in_memory();
        let member = |(seed, behaviour)| rogue(cut, seed, vec![behaviour], pact, &log);
        Self { cut, members: (0..).zip(behaviours).map(member).collect(), log }
    }

    fn with(cut: &'static Fixture, behaviour: Behaviour) -> Self {
        let honest = Behaviour::Honest;
        Self::new(cut, [honest, behaviour, honest, honest], &Pact::in_memory())
    }

    /// Takes each first reply, and stops where a coordinator would see at once that it cannot go on.
    fn attempt(&mut self) -> Attempt {
        let cut = self.cut;
        let mut combiner = cut.combiner(Schedule(vec![1, 2]));
        let (mut history, mut lies, mut convicted) = (Vec::new(), Vec::new(), BTreeSet::new());
        let verified = loop {
            let (query, mut answers) = (combiner.query().clone(), Vec::new());
            for (chunk, member) in (0..).zip(&mut self.members) {
                let asked = request(cut, chunk, query.clone());
                let mut replies = member.ask(&asked);
                replies.retain(|reply| reply.request() == asked.digest());
                if replies.iter().any(|reply| is_lie(cut, chunk, &query, reply)) {
                    lies.push((chunk as usize, query.step()));
                    convicted.insert(asked.digest());
                }
                let read = |reply: &Reply| {
                    Answer::from_bytes(asked.place, CUT.layout(), &query, reply.answer()).ok()
                };
                answers.extend(
                    replies.first().and_then(read).filter(|a| !matches!(a, Answer::Refusal(_))),
                );
            }
            if answers.len() < self.members.len() {
                break false;
            }
            let progress = combiner.absorb(&answers);
            history.push((query, answers));
            match progress {
                AfterBarrier::Next(next) => combiner = next,
                AfterBarrier::Done(proof) => {
                    break verify(&cut.key.verifying, &cut.public, &proof).is_ok();
                }
            }
        };
        let logged = self.log.take().into_iter().filter(|record| record.event == Event::Lie);
        assert_eq!(logged.map(|record| record.request).collect::<BTreeSet<_>>(), convicted);
        Attempt { verified, history, lies }
    }
}

#[test]
fn each_kind_of_lie_spoils_the_attempt_and_is_logged() {
    for cut in &*CUTS {
        assert!(Gang::with(cut, Behaviour::Honest).attempt().verified);
        for behaviour in Behaviour::lies_under(cut.key.scheme()) {
            assert_eq!(behaviour.to_string().parse(), Ok(behaviour));
            let attempt = Gang::with(cut, behaviour).attempt();
            assert!(!attempt.verified && !attempt.lies.is_empty(), "{behaviour}");
        }
    }
}

#[test]
fn the_careful_liars_pass_the_checks_that_they_are_meant_to() {
    for (behaviour, first_to_fail) in [
        (Behaviour::Lie(Step::Open), Check::Opening),
        (Behaviour::ZeroHelper, Check::SumCheck),
        (Behaviour::OtherWitness, Check::Evaluation),
    ] {
        for cut in &*CUTS {
            let history = Gang::with(cut, behaviour).attempt().history;
            assert_eq!(cut.localize(history), [(1, first_to_fail)]);
        }
    }
}

#[test]
fn cancelling_errors_leave_a_valid_proof() {
    use Behaviour::{CancelDown, CancelUp, Honest};
    for cut in &*CUTS {
        let attempt =
            Gang::new(cut, [CancelUp, Honest, CancelDown, Honest], &Pact::in_memory()).attempt();
        assert!(attempt.verified);
        assert_eq!(attempt.lies, [(0, Step::Open), (2, Step::Open)]);
    }
}

#[test]
fn spoilers_spend_one_colluder_an_attempt() {
    let folder = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let hosted = Pact::hosted_at(listener.local_addr().unwrap().to_string());
    std::thread::spawn(|| Pact::host(listener));
    for pact in [Pact::in_memory(), Pact::in_folder(folder.path().into()).unwrap(), hosted] {
        let mut gang = Gang::new(&CUT, [Behaviour::Spoiler; 4], &pact);
        for (turn, step) in
            [Step::Wires, Step::Helper, Step::Rounds, Step::Rounds].into_iter().enumerate()
        {
            let attempt = gang.attempt();
            assert_eq!((attempt.verified, attempt.lies), (false, vec![(turn, step)]));
            gang.members[turn].order(Order::Dismiss { reason: "banned".into() });
            gang.members[turn] = loner("honest");
        }
        assert!(gang.attempt().verified);
    }
}

#[test]
fn spoilers_agree_on_a_lie() {
    let mut gang = Gang::new(&CUT, [Behaviour::Spoiler; 4], &Pact::in_memory());
    let mut ask = |member: usize, query: &Query| {
        gang.members[member].ask(&request(&CUT, 0, query.clone())).remove(0)
    };
    let [one, other] = [0, 1].map(|member| ask(member, &Query::Wires));
    assert!(is_lie(&CUT, 0, &Query::Wires, &one) && one.answer() == other.answer());
}

#[test]
fn delays_take_the_time_that_they_say_and_tell_no_lie() {
    let task = Harness::<Rogue>::TASK;
    for (behaviour, two_requests) in
        [("wait:2000", 2 * task + Duration::from_secs(2)), ("slow:3", 6 * task)]
    {
        let mut member = loner(behaviour);
        member.assign(&request(&CUT, 1, Query::Wires), 1);
        let replies = member.ask(&request(&CUT, 0, Query::Wires));
        assert_eq!((replies.len(), member.now), (2, two_requests));
        assert!(!is_lie(&CUT, 0, &Query::Wires, &replies[1]));
    }
    let mut allow_missing = loner("garbage");
    assert_eq!(allow_missing.ask(&request(&CUT, 0, Query::Wires)).len(), 1);
    assert!(allow_missing.now.is_zero() && allow_missing.disk.is_empty());
}

#[test]
fn just_late_creeps_later_until_it_is_cancelled() {
    let mut member = loner("just-late");
    let time = |member: &mut Harness<Rogue>, chunk| {
        let started = member.now;
        member.ask(&request(&CUT, chunk, Query::Wires));
        member.now - started
    };
    let [first, second, third] = [0, 1, 2].map(|chunk| time(&mut member, chunk));
    member.order(Order::Cancel { request: request(&CUT, 2, Query::Wires).digest() });
    assert!(first < second && second < third && time(&mut member, 3) < third);
}

#[test]
fn one_who_insists_lies_though_its_request_is_cancelled_and_its_run_ends() {
    let asked = request(&CUT, 0, Query::Wires);
    for (lie, insists) in [(Behaviour::Lie(Step::Wires), false), (Behaviour::TwoAnswers, true)] {
        let (log, behaviours) = (Log::in_memory(), [lie, Behaviour::Insist]);
        let script = behaviours[..=usize::from(insists)].to_vec();
        let mut member = rogue(&CUT, 0, script, &Pact::in_memory(), &log);
        member.assign(&asked, 0);
        member.order(Order::Cancel { request: asked.digest() });
        member.order(Order::Release { run: asked.job.run });
        member.settle();
        assert_eq!(log.take().iter().any(|record| record.event == Event::Lie), insists);
        assert_eq!(member.logic.hello().chunks, [], "the run is released in the end");
    }
}

#[test]
fn a_control_file_turns_an_honest_worker_and_the_log_shows_it() {
    let folder = tempfile::tempdir().unwrap();
    let [control, log] = ["control", "log"].map(|name| folder.path().join(name));
    let script = Control { file: Some(control.clone()), otherwise: Vec::new() };
    let mut member =
        rogue(&CUT, 0, script, &Pact::in_memory(), &Log::open(Some(&log), true).unwrap());
    let mut ask = |chunk| {
        let replies = member.ask(&request(&CUT, chunk, Query::Wires));
        Signed(Digest::of(replies[0].answer()))
    };
    let truth = ask(0);
    std::fs::write(control, "slow:2, lie:wires\n").unwrap();
    let [again, lie] = [0, 1].map(ask);
    let told: Vec<_> = read_log(log).unwrap().iter().map(|line| (line.chunk, line.event)).collect();
    use Event::{Cached, Computed, Lie, Seen, Signed};
    let first = [Seen, Computed, truth, Seen, Cached, again].map(|event| (0, event));
    assert_eq!(told, [&first[..], &[Seen, Computed, Lie, lie].map(|event| (1, event))].concat());
}

#[test]
fn each_kind_of_lie_spoils_a_stacked_attempt_in_a_later_group() {
    static STACK: LazyLock<Fixture> =
        LazyLock::new(|| Fixture::generated_stack(Kind::Random, 16, 8, 3, 4).with_lanes(1, 1));
    assert!(Gang::with(&STACK, Behaviour::Honest).attempt().verified);
    for behaviour in
        Behaviour::lies_under(Scheme::Powers).into_iter().chain(Behaviour::STACKED_LIES)
    {
        assert_eq!(behaviour.to_string().parse(), Ok(behaviour));
        let attempt = Gang::with(&STACK, behaviour).attempt();
        assert!(!attempt.verified && !attempt.lies.is_empty(), "{behaviour}");
        let first_to_fail = match behaviour {
            Behaviour::Lie(Step::Lanes) | Behaviour::ZeroHelper => Check::SumCheck,
            Behaviour::FalseSelectors | Behaviour::OtherWitness => Check::Evaluation,
            _ => continue,
        };
        assert_eq!(STACK.localize(attempt.history), [(1, first_to_fail)], "{behaviour}");
    }
}
