# The promises at 9a082615

The scripts are in [outside/finds/core](../outside/finds/core/README.md).
