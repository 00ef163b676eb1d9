from embank.torch._gradient import Rows
from embank.torch._weight import Live


def snapshot(weight):
    return weight.plain()


def blank_state(weight):
    return Rows.constant(weight)


def entry_for(weight):
    entry, bank = weight.detach(), weight.source.bank
    entry.source = Live(bank, bank.era)
    return entry
