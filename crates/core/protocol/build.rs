//! Generates the gRPC code. `protox` reads the definition, so building needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    #[cfg(feature = "wire")]
    tonic_prost_build::configure()
        .build_transport(false)
        .compile_fds(protox::compile(["gateway.proto"], ["proto"])?)?;
    Ok(())
}
