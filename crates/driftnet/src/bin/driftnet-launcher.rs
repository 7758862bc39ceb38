fn main() -> std::process::ExitCode {
    driftnet_launcher::main()
}
