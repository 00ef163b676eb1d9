//! `embank token`.

use anyhow::{Context, Result, ensure};
use embank_link::{SecurityArgs, claims_of, unix_seconds};
use embank_wire::{Grant, Namespace, TokenId};

use crate::flags::ClusterArgs;
use crate::print_line;

/// Make, show or revoke a team's token
///
/// Its holder can do everything to the tables of the namespaces that it owns, can read those that it reads, and sees
/// nothing else. A namespace includes those below it, and / includes all. The operator's token signs it, so it ends when
/// that is retired.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank token create --owns exp --reads prod --expires 90d > team-token
  embank token show < team-token
  embank token revoke 127.0.0.1:7400 5f1c0a9be37d2c44-1807358400")]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a new token, and its id on standard error. This needs the operator's token, but no cluster
    Create {
        /// A namespace whose tables it may create, train, replace, save and drop. Repeat it, or use commas
        #[arg(long, value_name = "NAMESPACE", value_delimiter = ',', required_unless_present = "reads")]
        owns: Vec<Namespace>,
        /// A namespace whose tables and saves it may only read. Repeat it, or use commas
        #[arg(long, value_name = "NAMESPACE", value_delimiter = ',')]
        reads: Vec<Namespace>,
        /// How long it lasts, in s, m, h or d
        #[arg(long, default_value = "90d", value_name = "TIME", value_parser = lifetime)]
        expires: u64,
        #[command(flatten)]
        security: SecurityArgs,
    },
    /// Print the id and the rights that the token on standard input claims
    Show,
    /// Have the cluster refuse a token. Its connections end within seconds
    ///
    /// It fails if a server that may still be serving has not heard of that. The revocation is stored all the same.
    Revoke {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// The token's id, or the token itself
        #[arg(help_heading = None)]
        token: String,
    },
}

pub(crate) fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Create { owns, reads, expires, security } => {
            let id = TokenId { expires: unix_seconds() + expires, nonce: embank_link::random() };
            let grant = Grant { id, owns, reads };
            print_line(security.load()?.sign(&grant)?.0);
            eprintln!("{}", describe(&grant));
        }
        Action::Show => {
            let token = std::io::read_to_string(std::io::stdin())?;
            print_line(describe(&claims_of(token.trim()).context("that is not a team's token")?));
        }
        Action::Revoke { cluster, token } => {
            let id = token.trim().parse().ok().or(claims_of(token.trim()).map(|grant| grant.id));
            let id: TokenId = id.context("that is neither a team's token nor the id of one")?;
            cluster.operator()?.revoke(id)?;
            print_line(format_args!("revoked {id}"));
        }
    }
    Ok(())
}

fn describe(grant: &Grant) -> String {
    let end = match grant.id.expires.saturating_sub(unix_seconds()) {
        0 => "has expired".to_owned(),
        seconds => format!("expires in {}", crate::tables::describe_time(seconds)),
    };
    format!("token {} {grant}, and {end}", grant.id)
}

/// In seconds.
fn lifetime(text: &str) -> Result<u64> {
    const CENTURY_S: u64 = 36_525 * 86_400;
    let units = [('s', 1), ('m', 60), ('h', 3_600), ('d', 86_400)];
    let seconds = units
        .iter()
        .find_map(|&(unit, seconds)| text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(seconds));
    let seconds = seconds.context("expected a whole number with s, m, h or d after it, such as 90d")?;
    ensure!((1..=CENTURY_S).contains(&seconds), "expected from a second to a hundred years");
    Ok(seconds)
}
