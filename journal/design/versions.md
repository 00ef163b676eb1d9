# Versions, and readers of one part
