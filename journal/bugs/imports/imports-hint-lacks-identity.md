# The hint for taking an import back left out `--as`

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** For an import made with `--as work`, the command that `murmur imports` and the manual gave failed, since it acts as the default identity.

**Fix.** Both name `--as`. Only words have changed, and no test reads them.
