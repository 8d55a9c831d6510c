//! What the command line names beats `--config` and the environment, even where two options exclude
//! each other.

use std::ffi::OsString;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

/// These exclude each other too. Clap is not told, since it would refuse a variable that says `false`.
const ADMISSIONS: [&str; 2] = ["market", "open_admission"];
/// These limit what `restore` may replace, so an option that excludes one is refused, and does not win.
const SAFEGUARDS: [&str; 2] = ["rehearsal", "cell"];

/// Every spelling of the options that `args` name or rule out.
pub fn settled_options(command: &Command, args: &[OsString]) -> Vec<String> {
    let mut lenient = command.clone().ignore_errors(true);
    let Ok(given) = lenient.try_get_matches_from_mut(args) else { return Vec::new() };
    let (mut parsed, mut given) = (&lenient, &given);
    while let Some((name, inner)) = given.subcommand()
        && let Some(subcommand) = parsed.find_subcommand(name)
    {
        (parsed, given) = (subcommand, inner);
    }
    let is_settled = |&option: &&Arg| {
        let can_yield = !SAFEGUARDS.contains(&option.get_id().as_str());
        options_from(parsed, given, ValueSource::CommandLine)
            .any(|named| named == option || can_yield && exclude_each_other(parsed, named, option))
    };
    let settled = parsed.get_arguments().filter(is_settled);
    let names =
        settled.flat_map(|it| it.get_all_aliases().into_iter().flatten().chain(it.get_long()));
    names.map(|name| format!("--{name}")).collect()
}

/// The command, without the variables of the options that `args` rule out.
pub fn without_overruled_variables(command: Command, args: &[OsString]) -> Command {
    let mut lenient = command.clone().ignore_errors(true);
    match lenient.try_get_matches_from_mut(args) {
        Ok(given) => overrule(command, &lenient, &given),
        Err(_) => command,
    }
}

/// Only the command that has `parsed` the line knows the members of its groups.
fn overrule(mut command: Command, parsed: &Command, given: &ArgMatches) -> Command {
    let from = |source| options_from(parsed, given, source);
    for variable in from(ValueSource::EnvVariable) {
        if from(ValueSource::CommandLine).any(|named| exclude_each_other(parsed, named, variable)) {
            command = command.mut_arg(variable.get_id(), |arg| arg.env(None));
        }
    }
    let Some((name, given)) = given.subcommand() else { return command };
    match parsed.find_subcommand(name).filter(|_| command.find_subcommand(name).is_some()) {
        Some(parsed) => command.mut_subcommand(name, |it| overrule(it, parsed, given)),
        None => command,
    }
}

fn options_from<'a>(
    parsed: &'a Command,
    given: &ArgMatches,
    source: ValueSource,
) -> impl Iterator<Item = &'a Arg> {
    parsed.get_arguments().filter(move |arg| {
        given.ids().any(|id| id == arg.get_id())
            && given.value_source(arg.get_id().as_str()) == Some(source)
    })
}

fn exclude_each_other(command: &Command, one: &Arg, other: &Arg) -> bool {
    let mut choices = command.get_groups().filter(|&group| !group.clone().is_multiple());
    one != other && [one, other].iter().all(|arg| ADMISSIONS.contains(&arg.get_id().as_str()))
        || command.get_arg_conflicts_with(one).contains(&other)
        || command.get_arg_conflicts_with(other).contains(&one)
        || choices
            .any(|it| [one, other].iter().all(|arg| it.get_args().any(|id| id == arg.get_id())))
}
