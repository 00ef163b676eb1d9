//! `embank namespace`.

use anyhow::{Result, ensure};
use embank_wire::{Namespace, size};

use crate::flags::ClusterArgs;
use crate::print_line;

/// Drop a namespace, or limit its bytes
///
/// A namespace exists as soon as it has a table, and includes those below it: exp includes exp/1234.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank namespace drop 127.0.0.1:7400 exp/1234
  embank namespace limit 127.0.0.1:7400 exp 200GiB
  embank namespace limit 127.0.0.1:7400 exp none")]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Delete all of its tables, for good. Its saves and its limit stay
    Drop(OneNamespace),
    /// Refuse its writes once one copy of its rows takes this much, as `embank tables list` counts them
    Limit {
        #[command(flatten)]
        of: OneNamespace,
        /// Such as 200GiB, or `none`
        #[arg(help_heading = None)]
        size: String,
    },
}

#[derive(clap::Args)]
struct OneNamespace {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The namespace, such as exp/1234
    #[arg(help_heading = None)]
    name: Namespace,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (Action::Drop(of) | Action::Limit { of, .. }) = &args.action;
    ensure!(of.cluster.namespace.is_root(), "give the namespace's whole name, and leave --namespace out");
    match args.action {
        Action::Drop(OneNamespace { mut cluster, name }) => {
            cluster.namespace = name.clone();
            let count = cluster.operator()?.drop_namespace()?.len();
            print_line(format_args!("dropped {name}; tables: {count}"));
        }
        Action::Limit { of: OneNamespace { cluster, name }, size } => {
            let bytes =
                (size != "none").then(|| size::parse(&size)).transpose().map_err(anyhow::Error::msg)?;
            cluster.operator()?.limit_bytes(name.clone(), bytes)?;
            print_line(format_args!("the limit of {name} is {}", bytes.map_or("lifted".into(), size::show)));
        }
    }
    Ok(())
}
