//! Each test starts a network of its own. To run some: `cargo xtask test NAME`.

mod administration;
mod audit;
mod cheating_nodes;
mod clients;
mod crashes;
mod damage;
mod dashboard;
mod decoders;
mod devnet;
mod disks;
mod gateway_faults;
mod gateways;
mod hostile;
mod labs;
mod layout;
mod lying_gateway;
mod lying_verifiers;
mod receipts;
mod repair;
mod s3;
mod secrets;
mod stock_clients;
mod term;
mod tls;
mod upkeep;
mod verifiers;
