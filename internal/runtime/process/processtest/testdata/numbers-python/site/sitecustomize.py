OWNER = "the server"
