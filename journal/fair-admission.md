# Sharing instances between clients
