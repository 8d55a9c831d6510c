//! The plan says what the combiner and the chunk function really do.

use shardproof_prover::{AfterBarrier, Answer, Grouping, InputKind, Outline, Plan};

use crate::sample::Sample;

#[test]
fn a_plan_describes_each_barrier_of_an_attempt() {
    let sample = Sample::new(600, 4);
    for cut in [3, 8].map(|log_chunk| sample.cut(log_chunk)) {
        for plan in [Grouping::One, Grouping::Several].map(|each| Plan::new(&cut.key, 1, each)) {
            let outline @ Outline { schedule, .. } = plan.outline();
            assert_eq!(Plan::from(outline.clone()), plan);
            let (_, history) = cut.attempt(schedule.clone(), |_, _, _| ());
            assert_eq!(plan.barriers().len(), history.len());
            let mut progress = AfterBarrier::Next(cut.combiner(schedule.clone()));
            for (number, (planned, (query, answers))) in
                plan.barriers().iter().zip(&history).enumerate()
            {
                let AfterBarrier::Next(combiner) = progress else { panic!("the plan is too long") };
                assert_eq!(
                    (combiner.barrier(), schedule.barrier_of(outline.scheme, 0, query)),
                    (number, Some(number))
                );
                assert_eq!((planned.name, planned.has_msm), (query.name(), query.has_msm()));
                let refused = matches!(cut.chunk(0).answer(query, None), Answer::Refusal(_));
                assert_eq!(query.reads().contains(&InputKind::Basis), refused);
                progress = combiner.absorb(answers);
            }
        }
    }
}
