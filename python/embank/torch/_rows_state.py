class RowsState:
    def __init__(self, optimizer):
        pass

    def before_push(self, banks):
        pass

    def before_dense_step(self, dense, banks):
        pass

    def state_dict(self):
        raise NotImplementedError("saves")
