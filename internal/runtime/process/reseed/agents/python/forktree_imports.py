"""Lets an agent change a module without importing it. Any version of Python may run this file."""


class AfterImport:
    """Calls a function with each of some modules once that has been run, and before its importer gets it."""

    def __init__(self, names, then):
        self.names, self.then = names, then

    def find_spec(self, name, path=None, target=None):
        if name not in self.names:
            return None
        from importlib.machinery import PathFinder

        spec = PathFinder.find_spec(name, path, target)
        if spec and hasattr(spec.loader, "exec_module"):
            run = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (run(module), module.__name__ == name and self.then(module))
        return spec
