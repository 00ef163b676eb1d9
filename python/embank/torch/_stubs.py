def save(*a, **k):
    raise NotImplementedError("saves")


resume = save_tables = restore_tables = save
