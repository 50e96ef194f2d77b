# Purges that cost what was erased
