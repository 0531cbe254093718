name: caller
clone: true
