name: caller
