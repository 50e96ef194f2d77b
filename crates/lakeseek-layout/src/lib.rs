//! Table layout for lakeseek: the advisor, the clustered writer and the optimizer.
