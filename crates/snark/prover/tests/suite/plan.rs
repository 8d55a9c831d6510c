//! The plan says what the combiner and the chunk function really do.

use shardproof_circuit::R1csLayout;
use shardproof_prover::{
    AfterBarrier, Answer, Grouping, InputKind, Outline, Plan, RowSize, Schedule, Scheme,
};
use shardproof_verifier::Stacking;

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

/// A run that an earlier version began has promised its workers that version's costs. With less they
/// would have a claim, and with more a newer worker would find those promises too low.
#[test]
fn wide_grids_are_paid_more_and_narrow_ones_what_earlier_versions_promised() {
    let relation = R1csLayout::Quintic.relation();
    let costs = |widths: &[u8]| {
        let outline = Outline {
            scheme: Scheme::Powers,
            log_chunk: 13,
            schedule: Schedule(widths.to_vec()),
            stacking: Stacking { witnesses: 16, width: 1, log_lanes: 4 },
            row: RowSize::new(&relation, relation.alone()),
        };
        Plan::from(outline).usual_costs()
    };
    let (narrow, wide) = (costs(&[1, 1, 1, 2, 3]), costs(&[2, 3, 3]));
    let promised = [262_144, 15_270, 5047, 6472, 3793, 3793, 3793, 3793, 943, 9, 2032, 124_519];
    assert_eq!(narrow, promised);
    assert!(wide.iter().sum::<u64>() > narrow.iter().sum());
}

#[test]
fn lanes_widen_the_grids_of_small_chunks_more_than_those_of_large_ones() {
    let layout = R1csLayout::Quintic.relation().alone();
    let widths = |log_chunk| Schedule::after_lanes(log_chunk, layout, 4).0;
    assert_eq!([9, 12, 13].map(widths), [&[2, 2][..], &[2, 2, 3], &[1, 2, 2, 3]]);
    assert_eq!(widths(16), Schedule::few_barriers(16, layout).0);
}

/// Earlier versions planned the rounds after lanes as those of one witness, and paid as much for them.
#[test]
fn lanes_change_no_cost_of_the_grids_that_earlier_versions_plan() {
    for relation in R1csLayout::ALL.map(R1csLayout::relation) {
        for (layout, log_chunk) in relation.layouts().zip((0..=20).cycle().skip(13)) {
            let schedule = Schedule::few_barriers(log_chunk, layout);
            let costs = |log_lanes| {
                let width = layout.witnesses() as u8;
                let plan = Plan::from(Outline {
                    scheme: Scheme::Powers,
                    log_chunk,
                    schedule: schedule.clone(),
                    stacking: Stacking {
                        witnesses: u16::from(width) << log_lanes,
                        width,
                        log_lanes,
                    },
                    row: RowSize::new(&relation, layout),
                });
                plan.usual_costs()[plan.helper_barrier() + 1..][..schedule.0.len()].to_vec()
            };
            assert_eq!(costs(4), costs(0), "{schedule:?}");
        }
    }
}
