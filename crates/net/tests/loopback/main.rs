//! The transport over real sockets.

mod calls;
mod connections;
mod hostile;
mod relay;
mod rig;
mod timing;
