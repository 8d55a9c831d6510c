//! What the command line names beats the environment, even where two options exclude each other.

use std::ffi::OsString;

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

/// These exclude each other too. Clap is not told, since it would refuse a variable that says `false`.
const ADMISSIONS: [&str; 2] = ["market", "open_admission"];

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
    let from = |source| {
        let is_from = move |arg: &&Arg| {
            given.ids().any(|id| id == arg.get_id())
                && given.value_source(arg.get_id().as_str()) == Some(source)
        };
        parsed.get_arguments().filter(is_from)
    };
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

fn exclude_each_other(command: &Command, one: &Arg, other: &Arg) -> bool {
    let mut choices = command.get_groups().filter(|&group| !group.clone().is_multiple());
    one != other && [one, other].iter().all(|arg| ADMISSIONS.contains(&arg.get_id().as_str()))
        || command.get_arg_conflicts_with(one).contains(&other)
        || command.get_arg_conflicts_with(other).contains(&one)
        || choices
            .any(|it| [one, other].iter().all(|arg| it.get_args().any(|id| id == arg.get_id())))
}
