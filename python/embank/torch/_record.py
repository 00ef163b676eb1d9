class BankRecord:
    def before_lookup(self, bank):
        pass

    def for_pickle(self, bank):
        return BankRecord()
