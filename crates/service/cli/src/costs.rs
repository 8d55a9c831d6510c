//! What several commands say of a key's cost on a chain.

use shardproof_circuit::{R1csLayout, tables};
use shardproof_noir::Form;
use shardproof_prover::choose_stacking;
use shardproof_verifier::{ContractForm, G1Affine, Relation, VerifyingKey};

/// As `--layout` has it, or "custom".
pub fn layout_name(relation: &Relation) -> &'static str {
    let other = match Form::of(relation) {
        Form::Lookups => "lookups",
        Form::R1cs if *relation == *tables::RELATION => "tables",
        Form::R1cs => "custom",
    };
    R1csLayout::of(relation).map_or(other, R1csLayout::name)
}

/// The gas of a proof, and what the plain layout would save if the key has another of an R1CS's.
pub fn describe_gas(key: &VerifyingKey, witnesses: u16) -> String {
    let witnesses = usize::from(witnesses).min(key.max_witnesses());
    let gas = |key: &VerifyingKey| {
        let stacking = choose_stacking(&key.relation, key.log_slots, witnesses);
        stacking.map_or(0, |stacking| ContractForm::of(key).gas(key, stacking))
    };
    let (name, own) = (layout_name(&key.relation), gas(key));
    let text = format!("the layout is `{name}`, and a proof takes about {own} gas");
    if matches!(name, "plain" | "tables" | "custom") {
        return text;
    }
    let relation = Relation::plain();
    let fixed = vec![G1Affine::identity(); relation.alone().key().len()];
    let saving = own.saturating_sub(gas(&VerifyingKey { relation, fixed, ..key.clone() }));
    format!(
        "{text}. `--layout plain` would save up to {saving} of that, for more CPU: \
         `shardproof inspect` compares them"
    )
}

/// What to do with the file of a verifier that has so many parts.
pub fn deployment(parts: usize) -> String {
    match parts.checked_sub(1) {
        None => "Compile it with the optimizer, and deploy Verifier.".into(),
        Some(last) => format!(
            "Compile it with the optimizer. It is too large for one contract, so deploy Part0 to \
             Part{last}, and then Verifier with their addresses in that order."
        ),
    }
}
