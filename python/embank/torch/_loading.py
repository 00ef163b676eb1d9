def load_weight(weight, given):
    raise NotImplementedError("saves")


def load_module(module, state, prefix, *rest):
    raise NotImplementedError("saves")


def add_load_hooks(model):
    pass


def remove_load_hooks(model):
    pass
